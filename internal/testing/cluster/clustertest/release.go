package clustertest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"drainless/internal/testing/cluster"
)

// The commits of the latest release, from which a running cluster upgrades, and of the one before, whose nodes are refused.
const (
	ReleaseCommit        = "e5a5bb6"
	RefusedReleaseCommit = "1396873"
)

// BuildRelease builds ReleaseCommit.
func BuildRelease(t testing.TB) cluster.Program {
	t.Helper()
	return cluster.Program{Binary: buildCommit(t, ReleaseCommit), UnknownFlags: []string{"allow-unsafe-vmms"}}
}

// BuildRefusedRelease builds RefusedReleaseCommit.
func BuildRefusedRelease(t testing.TB) cluster.Program {
	t.Helper()
	program := BuildRelease(t)
	program.Binary = buildCommit(t, RefusedReleaseCommit)
	return program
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
