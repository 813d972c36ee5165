//go:build testhooks

package features_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/pki"
)

func TestOnlyLiveNodesBlockAFeature(t *testing.T) {
	const deadAfter = time.Minute
	supported, everyRole := []string{"test", feature.Records4.Name}, []pki.Role{pki.RoleHost, pki.RoleStore}
	for name, test := range map[string]struct {
		node                            record.Record
		roles                           []pki.Role
		isEnabledAtOnce, isEnabledLater bool
	}{
		"new host":            {&record.Host{Name: "node", Features: supported}, everyRole, true, true},
		"old host":            {&record.Host{Name: "node"}, everyRole, false, false},
		"confirmed-down host": {&record.Host{Name: "node", IsConfirmedDown: true}, everyRole, true, true},
		"untouched host":      {&record.Host{Name: "node"}, []pki.Role{pki.RoleStore}, true, true},
		"new store":           {&record.Store{Name: "node", Features: supported}, everyRole, true, true},
		"old store":           {&record.Store{Name: "node"}, everyRole, false, true},
		"removed store":       {&record.Store{Name: "node", IsRemoved: true}, everyRole, true, true},
		"new controller":      {&record.Controller{Name: "node", Features: supported}, nil, true, true},
		"old controller":      {&record.Controller{Name: "node"}, nil, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			startTime := time.Unix(1, 0)
			leader, err := core.New(core.Config{
				Sink: coretest.DiscardSink{}, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
				StoreDeadAfter: deadAfter, Features: []feature.Feature{feature.NewTestFeature("test", test.roles...)},
			}, []record.Record{test.node}, startTime)
			require.NoError(t, err)
			leader.Start(startTime)
			requireState := func(elapsed time.Duration, isEnabled bool) {
				leader.SetTime(startTime.Add(elapsed))
				leader.Settle()
				status := leader.GetClusterStatus().Features[0]
				require.Equal(t, isEnabled, status.IsEnabled)
				if !isEnabled {
					require.Equal(t, []string{"node"}, status.BlockingNodes)
				}
			}
			requireState(deadAfter-time.Second, test.isEnabledAtOnce)
			requireState(deadAfter+time.Second, test.isEnabledLater)

			host := pki.Identity{Name: "other", Role: pki.RoleHost}
			require.NoError(t, leader.Features.AdmitNode(host, supported))
			require.Equal(t, test.isEnabledLater && len(test.roles) == len(everyRole), leader.Features.AdmitNode(host, supported[1:]) != nil)
		})
	}
}

func TestStatusOfALargeFleetReusesItsScan(t *testing.T) {
	const hostCount = 2000
	var records []record.Record
	for index := range hostCount {
		records = append(records, &record.Host{Name: fmt.Sprintf("host-%04d", index)})
	}
	now := time.Unix(1, 0)
	leader, err := core.New(core.Config{
		Sink: coretest.DiscardSink{}, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		Features: []feature.Feature{feature.ScopedRevocations},
	}, records, now)
	require.NoError(t, err)
	countBlockers := func() int {
		status := &apiv1.ClusterStatus{}
		leader.Features.DescribeStatus(status)
		return int(status.Features[0].BlockingNodeCount)
	}
	require.Equal(t, hostCount, countBlockers())
	records[0].(*record.Host).Features = []string{feature.ScopedRevocations.Name}
	leader.SetTime(now.Add(199 * time.Millisecond))
	require.Equal(t, hostCount, countBlockers(), "a poll has scanned the fleet again")
	leader.SetTime(now.Add(200 * time.Millisecond))
	require.Equal(t, hostCount-1, countBlockers())
}
