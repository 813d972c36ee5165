package apiclient

import "drainless/internal/transport"

// GetTransport returns the operator's transport, for connections to other nodes.
func (c *Client) GetTransport() *transport.Transport { return c.transport }
