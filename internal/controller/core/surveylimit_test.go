package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

// The surveys of all VMs together take three times the timeout of one.
func TestDrainEndsIfItsSurveysExceedTheirTimeoutTogether(t *testing.T) {
	const sourceCount, vmsPerHost, answerInterval = 8, 25, 150 * time.Millisecond
	c := newCluster(t, 1, 2*sourceCount, 3)
	var sources []string
	for _, h := range c.hosts[:sourceCount] {
		sources = append(sources, h.Name)
		for index := range vmsPerHost {
			spec := newSpec(fmt.Sprint(h.Name, "-", index))
			spec.Disks[0].SizeBytes = 256 << 30
			mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: h.Name, Wait: true})
		}
	}
	c.restartController(0)
	c.sleep(time.Second)
	for _, s := range c.stores {
		session, idleTime := c.term.sessions[s.Name], c.world.Now()
		receive := c.term.receivers[session]
		c.term.receivers[session] = func(command proto.Message) {
			if command.(*nodepb.StoreCommand).GetDescribe() == nil {
				receive(command)
				return
			}
			delay := max(idleTime.Sub(c.world.Now()), 0) + answerInterval
			idleTime = c.world.Now().Add(delay)
			c.world.Schedule(delay, func() { receive(command) })
		}
	}
	drainID := mustCall(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: sources, Concurrency: sourceCount * vmsPerHost, Synchronized: true}).Id
	c.sleep(time.Minute)
	require.EqualValues(t, sourceCount*vmsPerHost, c.getDrain(drainID).CompletedCount)
}
