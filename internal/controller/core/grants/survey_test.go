package grants_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

// The surveys of all VMs together take three times the timeout of one.
func TestDrainEndsIfItsSurveysExceedTheirTimeoutTogether(t *testing.T) {
	const sourceCount, vmsPerHost, answerInterval = 8, 25, 150 * time.Millisecond
	c := coretest.NewCluster(t, 1, 2*sourceCount, 3)
	var sources []string
	for _, h := range c.Hosts[:sourceCount] {
		sources = append(sources, h.Name)
		for index := range vmsPerHost {
			spec := coretest.NewSpec(fmt.Sprint(h.Name, "-", index))
			spec.Disks[0].SizeBytes = 256 << 30
			coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: h.Name, Wait: true})
		}
	}
	c.RestartController(0)
	c.Sleep(time.Second)
	for _, s := range c.Stores {
		session, idleTime := c.Term.Sessions[s.Name], c.World.Now()
		receive := c.Term.Receivers[session]
		c.Term.Receivers[session] = func(command proto.Message) {
			if command.(*nodepb.StoreCommand).GetDescribe() == nil {
				receive(command)
				return
			}
			delay := max(idleTime.Sub(c.World.Now()), 0) + answerInterval
			idleTime = c.World.Now().Add(delay)
			c.World.Schedule(delay, func() { receive(command) })
		}
	}
	drainID := coretest.MustCall(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: sources, Concurrency: sourceCount * vmsPerHost, Synchronized: true}).Id
	c.Sleep(time.Minute)
	require.EqualValues(t, sourceCount*vmsPerHost, c.GetDrain(drainID).CompletedCount)
}
