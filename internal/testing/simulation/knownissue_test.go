//go:build testhooks

package simulation

import (
	"testing"

	"drainless/internal/testing/knownissue"
)

func TestFullLogOfFourFilesStarts(t *testing.T) {
	var violation error
	if result := Run(8005286, nil); result.Violation != nil {
		violation = result.Violation
	}
	knownissue.ExpectFailure(t, "four-file-log-cannot-start", violation)
}
