// Package revocation merges the pki.RevocationList of a node with that of a controller, in both
// directions. So a controller whose records were restored learns the later revocations again.
package revocation

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

const (
	exchangeTimeout = 10 * time.Second
	// maxPageBytes keeps the tokens of a message below a controller's limit on a request.
	maxPageBytes = 1 << 20
)

// Service implements nodepb.RevocationServiceServer.
type Service struct {
	nodepb.UnimplementedRevocationServiceServer
	List *pki.RevocationList
}

// ExchangeRevocations implements nodepb.RevocationServiceServer.
func (s Service) ExchangeRevocations(_ context.Context, request *nodepb.ExchangeRevocationsRequest) (*nodepb.ExchangeRevocationsResponse, error) {
	if err := s.List.AddTokens(request.Tokens...); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	tail := s.List.GetTail(0)
	response := &nodepb.ExchangeRevocationsResponse{Digest: tail.Digest, ListId: tail.ListID, TokenCount: uint32(tail.TokenCount)}
	if request.Digest != tail.Digest {
		offset := 0
		if request.ListId == tail.ListID {
			offset = min(int(request.TokenCount), tail.TokenCount)
		}
		response.Tokens = getPage(tail.Tokens[offset:])
		response.TokenCount = uint32(offset + len(response.Tokens))
	}
	return response, nil
}

// getPage returns the first tokens, and at least one if there is any.
func getPage(tokens [][]byte) [][]byte {
	count := 0
	for sizeBytes := 0; count < len(tokens) && sizeBytes < maxPageBytes; count++ {
		sizeBytes += len(tokens[count])
	}
	return tokens[:count]
}

// Client keeps List equal to the lists of the controllers. It is safe for concurrent use.
type Client struct {
	List *pki.RevocationList

	mutex      sync.Mutex
	listID     uint64
	tokenCount uint32
}

// Exchange merges List with that of the controller of connection. It does nothing during another Exchange.
func (c *Client) Exchange(ctx context.Context, connection grpc.ClientConnInterface) error {
	if !c.mutex.TryLock() {
		return nil
	}
	defer c.mutex.Unlock()
	unsent := c.List.GetTail(0).Tokens
	var page [][]byte
	for {
		response, err := c.sendTokens(ctx, connection, page)
		if err != nil || response.Digest == c.List.GetDigest() {
			return err
		}
		// Only once the controller has sent everything does a difference show that it lacks a token.
		if page = nil; len(response.Tokens) == 0 {
			if len(unsent) == 0 {
				return nil
			}
			page = getPage(unsent)
			unsent = unsent[len(page):]
		}
	}
}

func (c *Client) sendTokens(ctx context.Context, connection grpc.ClientConnInterface, tokens [][]byte) (*nodepb.ExchangeRevocationsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	request := &nodepb.ExchangeRevocationsRequest{Tokens: tokens, Digest: c.List.GetDigest(), ListId: c.listID, TokenCount: c.tokenCount}
	response, err := nodepb.NewRevocationServiceClient(connection).ExchangeRevocations(ctx, request)
	if err == nil {
		err = c.List.AddTokens(response.Tokens...)
	}
	if err != nil {
		return nil, err
	}
	c.listID, c.tokenCount = response.ListId, response.TokenCount
	return response, nil
}
