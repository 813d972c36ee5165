// Package daemon is the agent's view of the libvirt on its host.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/digitalocean/go-libvirt"
	"github.com/digitalocean/go-libvirt/socket/dialers"
)

const (
	socketPath = "/run/libvirt/libvirt-sock"
	// libvirt 10.5 passes the hook the reason of a domain's end. QEMU 9.1 notices every restart of the agent.
	minLibvirtVersion = 10_005_000
	minQEMUVersion    = 9_001_000
)

// ErrOldVersion marks a libvirt or QEMU that is too old.
var ErrOldVersion = errors.New("unsupported version")

// Use runs use with a connection of its own, so that a domain that blocks delays no other. The end of ctx ends every call.
func Use(ctx context.Context, use func(*libvirt.Libvirt) error) error {
	conn, err := (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return fmt.Errorf("connect to libvirt: %w", err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	client := libvirt.NewWithDialer(dialers.NewAlreadyConnected(conn))
	if err := client.ConnectToURI(libvirt.QEMUSystem); err != nil {
		return fmt.Errorf("connect to libvirt: %w", cmp.Or(context.Cause(ctx), err))
	}
	if err := use(client); err != nil {
		return fmt.Errorf("libvirt: %w", cmp.Or(context.Cause(ctx), err))
	}
	_ = client.ConnectClose() // It only spares libvirt's log an error.
	return nil
}

// CheckVersions returns an error if libvirt does not answer, or if it or its QEMU is too old. qemuVersionText has the major and minor number.
func CheckVersions(ctx context.Context) (qemuVersionText string, err error) {
	err = Use(ctx, func(client *libvirt.Libvirt) error {
		libvirtVersion, libvirtErr := client.ConnectGetLibVersion()
		qemuVersion, qemuErr := client.ConnectGetVersion()
		qemuVersionText = formatVersion(qemuVersion)
		if err := cmp.Or(libvirtErr, qemuErr); err != nil || libvirtVersion >= minLibvirtVersion && qemuVersion >= minQEMUVersion {
			return err
		}
		return fmt.Errorf("%w: the host has %s with QEMU %s, expected at least %s with QEMU %s", ErrOldVersion,
			formatVersion(libvirtVersion), formatVersion(qemuVersion), formatVersion(minLibvirtVersion), formatVersion(minQEMUVersion))
	})
	return qemuVersionText, err
}

func formatVersion(version uint64) string {
	return fmt.Sprintf("%d.%d", version/1_000_000, version/1000%1000)
}
