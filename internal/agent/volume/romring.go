package volume

import "fmt"

// CheckRingsLoggable returns an error if dirty logging would crash the VMM.
func (s *Set) CheckRingsLoggable() error {
	for _, v := range s.listBlockVolumes() {
		if v.device.HasRingInROM() {
			return fmt.Errorf("a ring of disk %s is in the firmware's ROM; the VM can move once its guest has reset that disk, or after 'vm reboot'", v.spec.Name)
		}
	}
	return nil
}

// SetExpectsDirtyLog implements vmm.Disks.
func (s *Set) SetExpectsDirtyLog(expectsLog bool) {
	for _, v := range s.listBlockVolumes() {
		v.device.SetExpectsDirtyLog(expectsLog)
	}
}
