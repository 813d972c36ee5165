package feature

import (
	"fmt"
	"slices"

	"drainless/internal/rpc/pki"
)

// The features of release 0.4.0, the oldest whose nodes are accepted. Its leaders still wait for them.
var (
	// Records3 marks records of format version 3.
	Records3 = defineRequired("controller-records-3")
	// SafetyRecords marks records that have the reboot guards of a wave.
	SafetyRecords = defineRequired("safety-records")
	// Records4 marks records of format version 4.
	Records4 = defineRequired("controller-records-4")
)

func init() {
	for _, name := range []string{
		"console-input", "disk-settings", "health-check", "joint-configurations", "libvirt", "max-throttle",
		"nics", "snapshots", "striped-disks", "uefi", "uefi-variables-disk", "vm-settings",
	} {
		defineRequired(name)
	}
}

func defineRequired(name string) Feature {
	added := Feature{Name: name, IsRequired: true}
	defined = append(defined, added)
	return added
}

// CheckVersion returns an error if node, which reports names, is older than the oldest release that this one can run beside.
func CheckVersion(node pki.Identity, names []string) error {
	if slices.Contains(names, Records4.Name) {
		return nil
	}
	return NewOldReleaseError(fmt.Sprint(node.Role, " ", node.Name))
}

// NewOldReleaseError returns the refusal of the node that subject describes.
func NewOldReleaseError(subject string) error {
	return fmt.Errorf("%s has a release before 0.4.0; upgrade every node to 0.4.0 first, and then to this release", subject)
}
