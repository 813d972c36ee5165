package apiv1

import "slices"

// UEFIVariablesDiskBytes is the size of VmSpec.UefiVariablesDisk, which is thin.
const UEFIVariablesDiskBytes = 4 << 20

// ListStoreDisks returns every disk that needs a grant: Disks, and then any UefiVariablesDisk. x may be nil.
func (x *VmSpec) ListStoreDisks() []*DiskSpec {
	if x.GetUefiVariablesDisk() == nil {
		return x.GetDisks()
	}
	return append(slices.Clip(x.Disks), x.UefiVariablesDisk)
}
