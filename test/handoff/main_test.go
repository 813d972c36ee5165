// Package handoff tests migrations between real processes, and their faults.
package handoff

import (
	"os"
	"testing"

	"drainless/internal/testing/cluster/clustertest"
)

func TestMain(m *testing.M) {
	if binary := os.Getenv(filteredBinaryVariable); binary != "" {
		execWithoutSync(binary)
	}
	clustertest.Main(m)
}
