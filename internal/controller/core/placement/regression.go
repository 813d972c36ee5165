package placement

import (
	"fmt"
	"hash/fnv"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/vmm/compatibility"
)

// maxRequirementKeyCount bounds the result of ListRequirementKeys, which a wave stores for each host.
const maxRequirementKeyCount = 64

// getKey is the same under every leader.
func (r *requirement) getKey() uint64 {
	if r.key == 0 {
		machine, _ := proto.MarshalOptions{Deterministic: true}.Marshal(r.Machine) // It has been decoded, so its strings are valid.
		hash := fnv.New64a()
		_, _ = hash.Write(fmt.Append(machine, compatibility.GetSpecKey(r.Spec))) // A hash accepts every write.
		r.key = hash.Sum64()
	}
	return r.key
}

// checkVMMs is checkOffer for a host that has the VM's networks.
func (r *requirement) checkVMMs(offer Offer) error {
	var names []string
	for _, nic := range r.Spec.Nics {
		names = append(names, nic.Network)
	}
	offer.Networks = NewNetworkSet(names)
	return r.checkOffer(NetworkSet{}, offer)
}

// ListRequirementKeys names the kinds of running VM in its pool that the VMMs of h can run.
func (f *Fleet) ListRequirementKeys(h *Host) (keys []uint64) {
	for _, r := range slices.Backward(f.runningRequirements[h.Pool]) {
		if len(keys) < maxRequirementKeyCount && r.checkVMMs(h.Offer) == nil {
			keys = append(keys, r.getKey())
		}
	}
	return keys
}

// FindRegression returns why the VMMs of h cannot run a kind of VM in previousKeys, an earlier result of ListRequirementKeys, or nil.
func (f *Fleet) FindRegression(h *Host, previousKeys []uint64) error {
	for _, r := range f.runningRequirements[h.Pool] {
		if err := r.checkVMMs(h.Offer); err != nil && slices.Contains(previousKeys, r.getKey()) {
			return err
		}
	}
	return nil
}
