package machine

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/scenario"
)

var smallScenario = &scenario.Scenario{Cluster: scenario.Cluster{HostCount: 3, StoreCount: 3, ControllerCount: 1}}

func TestLayoutDealsEachRoleAmongItsMachines(t *testing.T) {
	layout, err := NewLayout([]string{"a=none", " B=Store+host", "c", "10.0.0.4=store"}, DefaultBasePort, smallScenario)
	require.NoError(t, err)
	owners := map[string]int{}
	for _, node := range layout.Plan.Nodes {
		owners[node.Name] = layout.GetOwner(node)
		require.Contains(t, node.Address, layout.Addresses[owners[node.Name]]+":")
	}
	require.Equal(t, map[string]int{"controller-0": 2, "store-0": 1, "store-1": 2, "store-2": 3, "host-0": 1, "host-1": 2, "host-2": 1}, owners)

	reseeded := *smallScenario
	reseeded.Seed++
	other, err := NewLayout([]string{"a=none", "b=host+store", "c", "10.0.0.4=store"}, DefaultBasePort, &reseeded)
	require.NoError(t, err)
	require.Equal(t, layout.Plan, other.Plan)
	require.NotEqual(t, layout.GetHash(), other.GetHash())
}

func TestLayoutRejectsBadEntries(t *testing.T) {
	for expected, entries := range map[string][]string{
		`the role is "disk"`:                   {"a=disk"},
		"no machine with the role controller":  {"a=host+store"},
		"lists a twice":                        {"a", "a=host"},
		`"a:80" is not the IP address`:         {"a:80"},
		`"0.0.0.0" is not the IP address`:      {"0.0.0.0"},
		`--machines entry "": "" is not the I`: {"a", ""},
	} {
		_, err := NewLayout(entries, DefaultBasePort, smallScenario)
		require.ErrorContains(t, err, expected)
	}
	_, err := NewLayout([]string{"a"}, 65530, smallScenario)
	require.ErrorContains(t, err, "--base-port is 65530")
}

func receiveChunks(directory string, end error, chunks ...[2]string) error {
	return receiveFiles(directory, func() (*benchpb.HistoryChunk, error) {
		if len(chunks) == 0 {
			return nil, end
		}
		chunk := &benchpb.HistoryChunk{FileName: chunks[0][0], Data: []byte(chunks[0][1])}
		chunks = chunks[1:]
		return chunk, nil
	})
}

func TestReceiveFilesPublishesOnlyCompleteFiles(t *testing.T) {
	directory := t.TempDir()
	chunks := [][2]string{{"guest-1.history", "ab"}, {"guest-1.history", "cd"}, {"replica-1.history", "ef"}}
	require.ErrorIs(t, receiveChunks(directory, errors.ErrUnsupported, chunks...), errors.ErrUnsupported)
	require.NoFileExists(t, filepath.Join(directory, "replica-1.history"))
	require.NoError(t, receiveChunks(directory, io.EOF, chunks...))
	for name, expected := range map[string]string{"guest-1.history": "abcd", "replica-1.history": "ef"} {
		data, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}
}

func TestReceiveFilesRejectsOtherNames(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "received")
	require.NoError(t, os.Mkdir(directory, 0o700))
	for _, name := range []string{"../guest-1.history", "checkpoint.json", ""} {
		require.ErrorContains(t, receiveChunks(directory, io.EOF, [2]string{name, "x"}), "is not the name of a history file")
	}
}

func TestFindFileSystemNamesTheInnermostMount(t *testing.T) {
	name, err := findFileSystem("/proc/self/task")
	require.NoError(t, err)
	require.Equal(t, "proc", name)
}
