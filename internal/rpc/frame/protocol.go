package frame

import (
	"fmt"
	"slices"
)

// Protocol is the range of versions that a node has of one protocol. Two nodes
// select the highest common version by TLS ALPN, which costs no round trip.
type Protocol struct {
	Name                   string
	MinVersion, MaxVersion uint32
}

// ListNames returns the ALPN names, highest version first. The last name has no
// version: with it, the handshake of two nodes without a common version succeeds,
// and ReadPreamble reports both versions.
func (p Protocol) ListNames() []string {
	var names []string
	for offset := range p.MaxVersion - p.MinVersion + 1 {
		names = append(names, fmt.Sprintf("%s/%d", p.Name, p.MaxVersion-offset))
	}
	return append(names, p.Name)
}

// SelectVersion returns the version for the preambles of a connection, given its
// ALPN result. A peer that does not negotiate gets MinVersion.
func (p Protocol) SelectVersion(negotiatedName string) uint32 {
	if index := slices.Index(p.ListNames(), negotiatedName); index >= 0 && negotiatedName != p.Name {
		return p.MaxVersion - uint32(index)
	}
	return p.MinVersion
}
