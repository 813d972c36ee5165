package flash

import (
	"bytes"
	"errors"
	"fmt"

	"drainless/internal/rpc/vdisk"
)

// A disk has a header of one block, and then the image. The header is written last, so a disk whose header is zero is empty.
const (
	headerBytes   = vdisk.BlockBytes
	headerFormat  = "drainless flash %d\nbytes %d\n"
	formatVersion = 1
)

func encodeHeader(imageBytes int) []byte {
	header := make([]byte, headerBytes)
	copy(header, fmt.Sprintf(headerFormat, formatVersion, imageBytes))
	return header
}

func isZero(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

// checkHeader refuses variables of another size, because firmware with another layout would erase them.
func checkHeader(header []byte, expectedImageBytes int) error {
	var version, imageBytes int
	switch _, err := fmt.Sscanf(string(header), headerFormat, &version, &imageBytes); {
	case err != nil:
		return errors.New("the disk has other data than UEFI variables")
	case version != formatVersion:
		return fmt.Errorf("the UEFI variables have format version %d, expected %d", version, formatVersion)
	case imageBytes != expectedImageBytes:
		return fmt.Errorf("the VM's UEFI variables have %d bytes, and this host's --uefi-variables has %d", imageBytes, expectedImageBytes)
	}
	return nil
}
