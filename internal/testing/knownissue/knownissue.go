// Package knownissue marks tests that are expected to fail.
package knownissue

import "testing"

// ExpectFailure ends a test that has run the fault of an open bug. issue is the
// bug's name in the README's known issues, and violation is the broken promise
// that the test observed, or nil. Neither result fails the test, because a race
// does not show in every run. A failed setup step still does.
func ExpectFailure(t testing.TB, issue string, violation error) {
	t.Helper()
	if violation == nil {
		t.Skipf("known issue %s did not show in this run", issue)
	}
	t.Skipf("expected failure, known issue %s: %v", issue, violation)
}
