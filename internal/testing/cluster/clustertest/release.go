package clustertest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"drainless/internal/testing/cluster"
)

// releaseCommit is the release from which a running cluster must be able to upgrade.
const releaseCommit = "58714f6"

// BuildRelease builds the release from the checkout's git history, once per test process.
func BuildRelease(t testing.TB) cluster.Program {
	t.Helper()
	const script = `mkdir -p "$1/source"
git -C "$(git rev-parse --show-toplevel)" archive "$2" | tar --extract --directory "$1/source"
go build -C "$1/source" -buildvcs=false -trimpath -o "$1/" ./cmd/...`
	directory := buildOnce(t, "release", func(directory string) *exec.Cmd {
		return exec.Command("bash", "-euo", "pipefail", "-c", script, "build", directory, releaseCommit)
	})
	return cluster.Program{Binary: filepath.Join(directory, "drainless"), UnknownFlags: []string{"machine-id", "vmm-path", "unconfined-vmms"}}
}
