//go:build testhooks

package simulation

import (
	"testing"

	"drainless/internal/testing/knownissue"
)

func TestSeedsOfKnownIssuesKeepThePromises(t *testing.T) {
	for issue, seed := range map[string]uint64{"restore-discards-rebuilt-voter": 19000054523} {
		t.Run(issue, func(t *testing.T) {
			var violation error
			if result := Run(seed, nil); result.Violation != nil {
				violation = result.Violation
			}
			knownissue.ExpectIntermittentFailure(t, issue, violation)
		})
	}
}
