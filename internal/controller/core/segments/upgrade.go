package segments

import (
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// upgradeExactState takes the merged state that an earlier release has left as that of its last owner.
func (d *Disk) upgradeExactState() {
	if d.ExactGrantNumber == 0 && len(d.StoreState) > 0 {
		d.ExactStoreState, d.ExactGrantNumber = d.StoreState, client.GetStateGrant(vdisk.ID(d.Id), len(d.Segments), d.StoreState)
	}
}
