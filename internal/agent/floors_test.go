package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/agent/network"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

// startTestAgent returns an agent without a network or a VMM, which continues from path.
func startTestAgent(t *testing.T, path string) *agent {
	for _, name := range []string{"records", "copies"} {
		require.NoError(t, os.MkdirAll(filepath.Join(path, name), 0o700))
	}
	a := &agent{
		config: Config{Credentials: pkitest.NewAuthority(t).Issue(pki.RoleHost, "host-0")},
		logger: slog.Default(), runtime: &runtimeDirectory{path: path}, vms: map[uint64]*vm{}, network: &network.Driver{},
	}
	a.libvirt.createDriver(a.config)
	require.NoError(t, a.restoreVMs())
	return a
}

func TestMessagesAboutUnknownVMsLeaveNoState(t *testing.T) {
	a := startTestAgent(t, t.TempDir())
	for number := range handoff.Kind_name {
		if kind := handoff.Kind(number); kind != handoff.Kind_KIND_PREPARE {
			a.getVM(7).Update(func(machine *handoff.Machine) {
				machine.HandleMessage("host-1", &handoff.Message{Kind: kind, VmId: 7, AttemptId: 1})
			})
		}
	}
	require.Empty(t, a.listVMs())
	require.NoFileExists(t, a.runtime.getRecordPath(7))
}

func TestCompactedRecordsKeepTheirGrantFloors(t *testing.T) {
	const vmCount, keptCount = 20, 3
	path := t.TempDir()
	a := startTestAgent(t, path)
	for _, baseFloor := range []uint32{10, 100} {
		for index := range uint32(vmCount) {
			a.getVM(uint64(index + 1)).Update(func(machine *handoff.Machine) {
				require.NoError(t, machine.RevokeGrants(&nodepb.RevokeGrants{GrantNumber: baseFloor + index}))
			})
		}
		require.NoError(t, a.compactRecords(keptCount))
		paths, err := os.ReadDir(filepath.Join(path, "records"))
		require.NoError(t, err)
		require.Len(t, paths, 2*keptCount)
		require.FileExists(t, a.runtime.getRecordPath(vmCount))

		// A crash leaves part of an entry.
		require.NoError(t, os.Truncate(a.floors.path, a.floors.sizeBytes+5))
		a = startTestAgent(t, path)
		for index := range uint32(vmCount) {
			var answer *nodepb.CommandReply
			a.getVM(uint64(index + 1)).Update(func(machine *handoff.Machine) {
				machine.StartCopy(&nodepb.StartCopy{Assignment: &nodepb.Assignment{GrantNumber: 1}}, func(reply *nodepb.CommandReply) { answer = reply })
			})
			require.Equal(t, baseFloor+index-1, answer.HighestGrantNumber)
		}
		require.Len(t, a.listVMs(), keptCount)
	}
}

func TestRevocationWithoutSpaceForARecordIsBinding(t *testing.T) {
	for name, hasRecord := range map[string]bool{"unknown VM": false, "idle record": true} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			a := startTestAgent(t, path)
			revokeGrants := func(grantNumber uint32) {
				a.getVM(7).Update(func(machine *handoff.Machine) {
					require.NoError(t, machine.RevokeGrants(&nodepb.RevokeGrants{GrantNumber: grantNumber}))
				})
			}
			if hasRecord {
				revokeGrants(3)
			}
			// With a directory in its place, the spare file cannot be opened.
			sparePath := a.runtime.getRecordPath(7) + temporarySuffix
			require.NoError(t, os.RemoveAll(sparePath))
			require.NoError(t, os.Mkdir(sparePath, 0o700))
			revokeGrants(10)
			require.NoError(t, os.RemoveAll(sparePath))

			for _, current := range []*agent{a, startTestAgent(t, path)} {
				var answer *nodepb.CommandReply
				current.getVM(7).Update(func(machine *handoff.Machine) {
					machine.StartCopy(&nodepb.StartCopy{Assignment: &nodepb.Assignment{GrantNumber: 9}}, func(reply *nodepb.CommandReply) { answer = reply })
				})
				require.EqualValues(t, 9, answer.HighestGrantNumber)
			}
		})
	}
}
