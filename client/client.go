// Package client connects Go programs to the operator API of a cluster.
package client

import (
	"fmt"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// Client has every method of the operator API, and is safe for concurrent use. It finds
// the leader, sets a request_id that is zero, and repeats a call after a failover.
// Errors are gRPC status errors.
type Client struct {
	apiv1.OperatorServiceClient
	connection *apiclient.Client
}

// New returns a client for the controllers at addresses, each HOST:PORT, with the operator's
// credentials in pkiDirectory. It connects on the first call.
func New(addresses []string, pkiDirectory string) (*Client, error) {
	credentials, err := pki.Load(pkiDirectory)
	if err != nil {
		return nil, fmt.Errorf("load the credentials in %s: %w", pkiDirectory, err)
	}
	connection, err := apiclient.New(transport.New(credentials, nil), addresses)
	if err != nil {
		return nil, err
	}
	return &Client{OperatorServiceClient: connection, connection: connection}, nil
}

// Close aborts the pending calls and closes the connections.
func (c *Client) Close() error { return c.connection.Close() }
