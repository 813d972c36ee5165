// Package nodepb has the messages between the controllers and the hosts and store nodes.
package nodepb

import "slices"

// HasGrantEnded reports whether one of entries covers the grant with grantNumber for bootID of host.
func HasGrantEnded(entries []*EndedGrants, host string, bootID uint64, grantNumber uint32) bool {
	return slices.ContainsFunc(entries, func(entry *EndedGrants) bool {
		return entry.Host == host && entry.BootId == bootID && grantNumber <= entry.LastNumber
	})
}
