package clustertest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"drainless/internal/testing/cluster"
)

// The commits of the releases. A running cluster upgrades from the latest, and the nodes of the others are refused.
const (
	LatestReleaseCommit  = "49cfade5"
	RefusedReleaseCommit = "e5a5bb6"
	SecondReleaseCommit  = "1396873"
	FirstReleaseCommit   = "58714f6"
)

// BuildLatestRelease builds LatestReleaseCommit.
func BuildLatestRelease(t testing.TB) cluster.Program {
	t.Helper()
	return cluster.Program{Binary: buildExecutables(t, LatestReleaseCommit)}
}

// BuildRefusedRelease builds RefusedReleaseCommit.
func BuildRefusedRelease(t testing.TB) cluster.Program {
	t.Helper()
	return BuildCommit(t, RefusedReleaseCommit)
}

// BuildCommit builds one of the releases before the latest.
func BuildCommit(t testing.TB, commit string) cluster.Program {
	t.Helper()
	program := cluster.Program{Binary: buildExecutables(t, commit), UnknownFlags: []string{"allow-unsafe-vmms"}}
	if commit == FirstReleaseCommit {
		program.UnknownFlags = append(program.UnknownFlags, "machine-id", "vmm-path", "unconfined-vmms")
	}
	return program
}

// buildExecutables returns the drainless executable of a commit in the checkout's git history. It builds once per test process.
func buildExecutables(t testing.TB, commit string) string {
	t.Helper()
	const script = `mkdir -p "$1/source"
git -C "$(git rev-parse --show-toplevel)" archive "$2" | tar --extract --directory "$1/source"
go build -C "$1/source" -buildvcs=false -trimpath -o "$1/" ./cmd/...`
	directory := buildOnce(t, "release-"+commit, func(directory string) *exec.Cmd {
		return exec.Command("bash", "-euo", "pipefail", "-c", script, "build", directory, commit)
	})
	return filepath.Join(directory, "drainless")
}
