package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const maxCachedGrantCount = 1 << 14

// grantCache saves a signature check per segment of a disk.
type grantCache struct {
	mutex  sync.Mutex
	grants map[string]vdisk.Grant
}

func (c *grantCache) verifyToken(verify vdisk.Verifier, token []byte) (vdisk.Grant, error) {
	c.mutex.Lock()
	grant, isCached := c.grants[string(token)]
	c.mutex.Unlock()
	if isCached {
		return grant, nil
	}
	grant, err := vdisk.VerifyToken[vdisk.Grant](verify, token)
	if err != nil {
		return grant, fmt.Errorf("grant: %w", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.grants == nil || len(c.grants) == maxCachedGrantCount {
		c.grants = map[string]vdisk.Grant{}
	}
	c.grants[string(token)] = grant
	return grant, nil
}

// authorization is the verified grant of a context.
type authorization struct {
	context *wire.Context
	grant   vdisk.Grant
}

// authorizeRequest checks that the request's grant is signed, and that it names
// the connection's host, the disk and the epoch. s may be nil.
func (h *handler) authorizeRequest(request *wire.Message, s *segment) (*vdisk.Grant, error) {
	var cached *authorization
	if s != nil {
		cached = s.authorization.Load()
	}
	if cached == nil || cached.context != request.Context {
		grant, err := h.node.grants.verifyToken(h.node.config.Verifier, request.Context.Grant)
		if err != nil {
			return nil, err
		}
		grant.Scope = vdisk.GrantScope{} // The saved grants, with which it is compared, have none.
		cached = &authorization{context: request.Context, grant: grant}
		if s != nil {
			s.authorization.Store(cached)
		}
	}
	grant := &cached.grant
	hasEpoch := request.Kind != wire.KindRegister && request.Kind != wire.KindQuery && grant.Snapshot == 0
	switch {
	case grant.Host != h.holder || grant.Disk != request.Disk:
		return nil, fmt.Errorf("the grant of host %q for disk %s does not cover host %q and disk %s", grant.Host, grant.Disk, h.holder, request.Disk)
	case hasEpoch && (request.Epoch.GrantNumber() != grant.Number || request.Epoch.StartCount() == 0):
		return nil, fmt.Errorf("grant %d does not cover epoch %s", grant.Number, request.Epoch)
	}
	return grant, nil
}

// registerGrant adds a grant that is above all others. It never raises the fence.
func (s *segment) registerGrant(grant *vdisk.Grant) (wire.Status, error) {
	isRival := func(known vdisk.Grant) bool { return known.Number >= grant.Number && known != *grant }
	if grant.Number < s.state.Fence.GrantNumber() || slices.ContainsFunc(s.state.Grants, isRival) {
		return wire.StatusGrantTooLow, nil
	}
	return wire.StatusOK, s.mergeState(&wire.SegmentState{Grants: []vdisk.Grant{*grant}, LowestGrant: grant.Number})
}

// mergeGrants returns the union of two lists, from the fence upward. The list
// tells which hosts may run the VM, so it keeps one grant per boot of a host.
func mergeGrants(known, added []vdisk.Grant, fence vdisk.Epoch) []vdisk.Grant {
	all := slices.Concat(known, added)
	slices.SortFunc(all, func(a, b vdisk.Grant) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Attempt, b.Attempt), cmp.Compare(a.Host, b.Host), cmp.Compare(a.BootID, b.BootID))
	})
	all = slices.Compact(all)
	var merged []vdisk.Grant
	for index, grant := range all {
		isSuperseded := slices.ContainsFunc(all[index+1:], func(later vdisk.Grant) bool {
			return later.Number > grant.Number && later.Host == grant.Host && later.BootID == grant.BootID
		})
		if grant.Number >= fence.GrantNumber() && !isSuperseded {
			merged = append(merged, grant)
		}
	}
	if excess := len(merged) - wire.MaxGrantCount; excess > 0 {
		// The first is the holder of the fence. The next are the oldest attempts.
		merged = slices.Replace(merged, 1, 2+excess, newUnlistedGrant(merged[1+excess], fence))
	}
	return merged
}

// newUnlistedGrant stands for the grants up to highest that do not fit the list.
// One of their holders may run the VM without having reached this replica. No
// host has the entry's name, so a cold start waits until an operator confirms
// that name down, or the fence passes the entry.
func newUnlistedGrant(highest vdisk.Grant, fence vdisk.Epoch) vdisk.Grant {
	host := fmt.Sprintf("unlisted-%s-%d", highest.Disk, fence.GrantNumber())
	return vdisk.Grant{Disk: highest.Disk, Number: highest.Number, Host: host}
}
