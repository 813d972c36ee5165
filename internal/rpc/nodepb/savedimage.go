package nodepb

import (
	"fmt"

	apiv1 "drainless/api/v1"
)

const savedImageFormat = "libvirt has saved it as image %016x"

// FormatSavedImage returns the CopyReport.GuestStateDetail of a copy that has ended in a saved image, with no request pending.
func FormatSavedImage(imageID uint64) string { return fmt.Sprintf(savedImageFormat, imageID) }

// GetSavedImageID is the inverse of FormatSavedImage, and returns zero for any other report.
func (x *CopyReport) GetSavedImageID() (imageID uint64) {
	if x.GetHasEndedHere() && x.GuestState == apiv1.GuestState_GUEST_STATE_POWERED_OFF {
		_, _ = fmt.Sscanf(x.GuestStateDetail, savedImageFormat, &imageID) // It stays zero.
	}
	return imageID
}
