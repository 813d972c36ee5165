// Package revocation merges the pki.RevocationList of a node with that of a controller, in both
// directions. So a controller whose records were restored learns the later revocations again.
package revocation

import (
	"context"
	"slices"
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
	// maxUploadCount keeps a request below a controller's limit on its size.
	maxUploadCount = 1000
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
	switch {
	case request.Digest == tail.Digest:
	case request.ListId == tail.ListID:
		response.Tokens = tail.Tokens[min(int(request.TokenCount), tail.TokenCount):]
	default:
		response.Tokens = tail.Tokens
	}
	return response, nil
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
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	isComplete, err := c.sendTokens(ctx, connection, nil)
	for tokens := range slices.Chunk(c.List.GetTail(0).Tokens, maxUploadCount) {
		if isComplete || err != nil {
			break
		}
		isComplete, err = c.sendTokens(ctx, connection, tokens)
	}
	return err
}

// sendTokens reports whether the controller has every token of List afterwards.
func (c *Client) sendTokens(ctx context.Context, connection grpc.ClientConnInterface, tokens [][]byte) (isComplete bool, err error) {
	request := &nodepb.ExchangeRevocationsRequest{Tokens: tokens, Digest: c.List.GetDigest(), ListId: c.listID, TokenCount: c.tokenCount}
	response, err := nodepb.NewRevocationServiceClient(connection).ExchangeRevocations(ctx, request)
	if err == nil {
		err = c.List.AddTokens(response.Tokens...)
	}
	if err != nil {
		return false, err
	}
	c.listID, c.tokenCount = response.ListId, response.TokenCount
	return response.Digest == c.List.GetDigest(), nil
}
