// Package host tests real agents whose records are damaged or whose resources are exhausted.
package host

import (
	"testing"

	"drainless/internal/testing/cluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
