package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
)

func TestCompare(t *testing.T) {
	recorded := &nodepb.Origin{MachineId: "m", HardwareIds: []string{"a", "b"}, Directory: "/d"}
	for name, test := range map[string]struct {
		current    *nodepb.Origin
		difference string
	}{
		"a restart":          {recorded, "^$"},
		"an earlier release": {nil, "^$"},
		"one replaced card":  {&nodepb.Origin{MachineId: "m", HardwareIds: []string{"b", "c"}, Directory: "/d"}, "^$"},
		"a clone":            {&nodepb.Origin{MachineId: "m", HardwareIds: []string{"c"}, Directory: "/d"}, "a clone of machine"},
		"another machine":    {&nodepb.Origin{MachineId: "n", HardwareIds: []string{"a"}, Directory: "/d"}, `on machine "n"`},
		"another directory":  {&nodepb.Origin{MachineId: "m", Directory: "/e"}, `in the directory "/e"`},
	} {
		require.Regexp(t, test.difference, Compare(recorded, test.current), name)
	}
}

func TestNodesOfOneMachineShareTheDefaultID(t *testing.T) {
	first, second := New("", "first"), New("", "second")
	require.NotEmpty(t, first.MachineId)
	require.Empty(t, CompareMachines(first, second))
	require.Error(t, new(MachineID).Set("rack 1"))
}
