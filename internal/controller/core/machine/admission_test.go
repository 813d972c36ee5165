package machine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

func TestNewBootNeedsTheSameMachineAndNoRemainingProcess(t *testing.T) {
	const address, otherAddress, recordedBootID = "first:1", "second:1", 1
	newOrigin := func(machineID string, hardwareIDs ...string) *nodepb.Origin {
		return &nodepb.Origin{MachineId: machineID, HardwareIds: hardwareIDs, Directory: "/run"}
	}
	newContainer := func(kernelBootID string, pidNamespace uint64) *nodepb.Origin {
		return &nodepb.Origin{MachineId: "m", KernelBootId: kernelBootID, PidNamespace: pidNamespace}
	}
	ended := &nodepb.BootCheck{BootId: recordedBootID}
	for name, test := range map[string]struct {
		recorded, current *nodepb.Origin
		address           string
		check             *nodepb.BootCheck
		expected          string
	}{
		"a reboot, before the check":    {newOrigin("m", "a"), newOrigin("m", "a"), address, nil, "^check /run$"},
		"a reboot":                      {newOrigin("m", "a"), newOrigin("m", "a"), address, ended, "^admitted$"},
		"a reboot to another address":   {newOrigin("m", "a"), newOrigin("m", "a"), otherAddress, ended, "^admitted$"},
		"a check of another boot":       {newOrigin("m"), newOrigin("m"), address, &nodepb.BootCheck{BootId: 7}, "^check /run$"},
		"a remaining guest":             {newOrigin("m"), newOrigin("m"), address, &nodepb.BootCheck{BootId: recordedBootID, RemainingProcess: "a guest"}, "still has a guest"},
		"another container":             {newContainer("k", 1), newContainer("k", 2), address, ended, "another PID namespace"},
		"a container after a reboot":    {newContainer("k", 1), newContainer("l", 2), address, ended, "^admitted$"},
		"another machine":               {newOrigin("m"), newOrigin("n"), address, ended, `on machine "n"`},
		"a clone":                       {newOrigin("m", "a"), newOrigin("m", "b"), address, ended, "a clone"},
		"a clone without network cards": {newOrigin("m"), newOrigin("m"), otherAddress, ended, `at the address "second"`},
		"an earlier release reboots":    {nil, nil, address, nil, "^admitted$"},
		"an upgrade by a reboot":        {nil, newOrigin("m"), address, nil, "^check /run$"},
	} {
		leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, []record.Record{&record.Host{Name: "host", BootId: recordedBootID, HandoffAddress: address, Origin: test.recorded}})
		answer := "admitted"
		if check, err := leader.Machines.AdmitHost("host", &nodepb.HostHello{BootId: 2, HandoffAddress: test.address, Origin: test.current, BootCheck: test.check}); err != nil {
			answer = err.Error()
		} else if check != nil {
			answer = fmt.Sprint("check ", check.RuntimeDirectory)
		}
		require.Regexp(t, test.expected, answer, name)
	}
}
