package agent

import (
	"fmt"
	"net"
	"os"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"

	"drainless/internal/agent/lifecycle"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// surveyHost answers SurveyHost.
func (a *agent) surveyHost() *nodepb.HostSurvey {
	a.priority.WaitForPauses()
	vms := a.listVMs()
	surveys := make([]*nodepb.MemorySurvey, len(vms))
	var workers sync.WaitGroup
	for index, v := range vms {
		v.update(func(machine *handoff.Machine) {
			if instance, exists := machine.GetCopy().(*lifecycle.Instance); exists {
				if volumes := instance.GetVolumes(); volumes != nil {
					workers.Go(func() { surveys[index] = volumes.SurveyMemory() })
				}
			}
		})
	}
	workers.Wait()
	return &nodepb.HostSurvey{
		Vms:                slices.DeleteFunc(surveys, func(survey *nodepb.MemorySurvey) bool { return survey == nil }),
		LinkBytesPerSecond: readLinkSpeed(a.config.AdvertiseAddress),
	}
}

// readLinkSpeed returns the bytes per second of the interface that has address, or 0 if it reports none.
func readLinkSpeed(address string) uint64 {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	assigned, _ := netlink.AddrList(nil, netlink.FAMILY_ALL)
	index := slices.IndexFunc(assigned, func(candidate netlink.Addr) bool { return err == nil && candidate.IP.Equal(resolved.IP) })
	if index < 0 {
		return 0
	}
	link, err := net.InterfaceByIndex(assigned[index].LinkIndex)
	if err != nil {
		return 0
	}
	var megabitsPerSecond uint64
	text, _ := os.ReadFile("/sys/class/net/" + link.Name + "/speed")
	_, _ = fmt.Sscan(string(text), &megabitsPerSecond)
	return megabitsPerSecond * 1e6 / 8
}
