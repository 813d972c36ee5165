//go:build testhooks

package simulation

import (
	"fmt"
	"testing"

	"drainless/internal/testing/knownissue"
)

func TestFullLogOfFourFilesStarts(t *testing.T) {
	var violation error
	if result := Run(8005286, nil); result.Violation != nil {
		violation = fmt.Errorf("%v", result.Violation)
	}
	knownissue.ExpectFailure(t, "four-file-log-cannot-start", violation)
}
