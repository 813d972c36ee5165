// Package knownissue marks tests that are expected to fail.
package knownissue

import "testing"

// ExpectFailure ends a test that has run the fault of an open, deterministic bug. issue is
// the bug's name in README.md, and violation is the broken promise that
// the test observed. A nil violation fails the test, so that a fix must assert its result.
func ExpectFailure(t testing.TB, issue string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known issue %s is gone: assert the promise, and remove the issue from README.md", issue)
	}
	t.Skipf("expected failure, known issue %s: %v", issue, violation)
}

// ExpectIntermittentFailure is ExpectFailure for a race, which does not show in every run.
func ExpectIntermittentFailure(t testing.TB, issue string, violation error) {
	t.Helper()
	if violation == nil {
		t.Skipf("known issue %s did not show in this run", issue)
	}
	ExpectFailure(t, issue, violation)
}
