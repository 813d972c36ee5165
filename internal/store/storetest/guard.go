package storetest

import "drainless/internal/store/wire"

// guardedEndpoint passes the calls that can change a client's state through Host.Guard.
type guardedEndpoint struct {
	wire.Endpoint
	host *Host
}

func (h *Host) guardDialer(dial wire.Dialer) wire.Dialer {
	return func(node, address string, endpoint wire.Endpoint) wire.Link {
		return dial(node, address, &guardedEndpoint{Endpoint: endpoint, host: h})
	}
}

func (e *guardedEndpoint) Receive(batch []wire.Message) {
	e.host.Guard(func() { e.Endpoint.Receive(batch) })
}

func (e *guardedEndpoint) SetConnected(isConnected bool) {
	e.host.Guard(func() { e.Endpoint.SetConnected(isConnected) })
}
