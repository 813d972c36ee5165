package qemu

import "context"

// IsGuestRunning reports whether the vCPUs of the QEMU in directory run. It needs no
// disks and changes nothing. No Instance of that QEMU may be open.
func IsGuestRunning(ctx context.Context, directory string) (bool, error) {
	guest, err := connectInstance(ctx, directory)
	if err != nil {
		return false, err
	}
	defer guest.Close()
	runState, err := guest.getRunState(ctx)
	return runState == runStateRunning, err
}
