package parallel_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/parallel"
)

func TestPanicOfATaskReachesTheCaller(t *testing.T) {
	require.Panics(t, func() { parallel.RunAll(func() {}, func() { panic("the defect") }) })
}
