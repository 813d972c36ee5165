package libvirt

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckURIAdmitsOnlyAHost(t *testing.T) {
	for _, uri := range []string{"", "qemu+tls://host-1.example.org/system", "qemu+tcp://[2001:db8::1]:16509/system", "qemu+ssh://root@host-1/system"} {
		require.NoError(t, CheckURI(uri))
	}
	for _, uri := range []string{"host-1", "qemu:///system", "qemu+ssh://host-1/system?command=true", "qemu+ssh://-v/system", "qemu+ext://host-1/system"} {
		require.Error(t, CheckURI(uri), uri)
	}
}
