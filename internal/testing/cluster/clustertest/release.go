package clustertest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"drainless/internal/testing/cluster"
)

// A running cluster must be able to upgrade from each of these releases.
const firstReleaseCommit, secondReleaseCommit = "58714f6", "1396873"

// BuildRelease builds release 58714f6.
func BuildRelease(t testing.TB) cluster.Program {
	t.Helper()
	return cluster.Program{Binary: buildCommit(t, firstReleaseCommit), UnknownFlags: []string{"machine-id", "vmm-path", "unconfined-vmms"}}
}

// BuildSecondRelease builds release 1396873.
func BuildSecondRelease(t testing.TB) cluster.Program {
	t.Helper()
	return cluster.Program{Binary: buildCommit(t, secondReleaseCommit)}
}

// buildCommit returns the drainless executable of a commit in the checkout's git history. It builds once per test process.
func buildCommit(t testing.TB, commit string) string {
	t.Helper()
	const script = `mkdir -p "$1/source"
git -C "$(git rev-parse --show-toplevel)" archive "$2" | tar --extract --directory "$1/source"
go build -C "$1/source" -buildvcs=false -trimpath -o "$1/" ./cmd/...`
	directory := buildOnce(t, "release-"+commit, func(directory string) *exec.Cmd {
		return exec.Command("bash", "-euo", "pipefail", "-c", script, "build", directory, commit)
	})
	return filepath.Join(directory, "drainless")
}
