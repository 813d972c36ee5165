//go:build qemu

package qemu

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

// buildOverwritingImage has a boot sector that loads sectors 2 and 3 to one address, and calls each.
// They print "<A" and "<B", and it then prints ">".
func buildOverwritingImage() []byte {
	var code []byte
	image := buildBootSector()
	for index := range byte(2) {
		code = append(code,
			0x31, 0xc0, 0x8e, 0xc0, 0xbb, 0x00, 0x90, // xor ax, ax; mov es, ax; mov bx, 0x9000
			0xb8, 0x01, 0x02, 0xb9, 2+index, 0x00, // mov ax, 0x201; mov cx, sector
			0xba, 0x80, 0x00, 0xcd, 0x13, // mov dx, 0x80; int 0x13
			0xba, 0xf8, 0x03, 0xff, 0xd3) // mov dx, 0x3f8; call bx
		sector := make([]byte, 512)
		copy(sector, []byte{0xb0, '<', 0xee, 0xb0, 'A' + index, 0xee, 0xc3}) // mov al; out dx, al; ret
		image = append(image, sector...)
	}
	copy(image, append(code, 0xb0, '>', 0xee, 0xfa, 0xf4, 0xeb, 0xfd))
	return image
}

func TestTCGGuestRunsTheCodeThatAReadHasOverwritten(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		imagePath := filepath.Join(t.TempDir(), "boot.img")
		require.NoError(t, os.WriteFile(imagePath, buildOverwritingImage(), 0o600))
		c.runCommand("disk", "import", "boot", imagePath, "--size=16MiB")
		v := c.createVM("loader", 1, "--attach=boot", "--memory=16MiB")
		pattern := regexp.MustCompile("<A<[AB]>")
		waitUntil(t, "the boot sector has run", func() bool { return pattern.MatchString(v.readConsole()) })
		var violation error
		if strings.Contains(v.readConsole(), "<A<A>") {
			violation = errors.New("the guest has run the code of the first read again")
		}
		knownissue.ExpectFailure(t, "tcg-runs-overwritten-code", violation)
	})
}
