package transport

import "drainless/internal/rpc/pki"

// GetRevocations returns the list by which the Transport refuses peers and closes their connections.
func (t *Transport) GetRevocations() *pki.RevocationList { return t.credentials.GetRevocations() }

// WithRevokedPeers returns a copy of t that completes the handshake of a revoked peer,
// for a server that refuses each of its calls with the cause.
func (t *Transport) WithRevokedPeers() *Transport {
	lenient := *t
	lenient.admitsRevokedPeers = true
	return &lenient
}

// watchPeer closes conn when its peer is revoked.
func (t *Transport) watchPeer(conn *secureConn) (err error) {
	conn.stopWatching, err = t.GetRevocations().WatchCertificate(conn.peer, conn.PeerCertificate(), func() { _ = conn.Conn.Close() })
	if t.admitsRevokedPeers {
		return nil
	}
	return err
}

func (c *secureConn) Close() error {
	if c.stopWatching != nil {
		c.stopWatching()
	}
	return c.Conn.Close()
}
