// Package hostrole connects the host agent to its command line.
package hostrole

import (
	"context"
	"time"

	"drainless/internal/agent"
	"drainless/internal/cli/daemon"
	"drainless/internal/platform/processors"
	"drainless/internal/platform/realtime"
	"drainless/internal/rpc/pki"
)

// adoptionDuration is how long a new agent keeps every processor, because the disks of all its VMs wait.
const adoptionDuration = time.Second

// New returns the role that completes config from the flags and runs it.
func New(config *agent.Config) daemon.Role {
	prepare := func(dependencies daemon.Dependencies) (daemon.RunFunc, error) {
		config.Transport, config.Credentials = dependencies.Transport, dependencies.Credentials
		config.Logger, config.Telemetry = dependencies.Logger, dependencies.Telemetry
		return func(ctx context.Context) error {
			if err := realtime.ShortenTimeSlice(); err != nil {
				config.Logger.Info("the agent has the default time slice, so it is slower on a busy host", "error", err)
			}
			time.AfterFunc(adoptionDuration, processors.Reserve())
			go processors.AdjustMaxProcs(ctx)
			return agent.Run(ctx, *config)
		}, config.Validate()
	}
	return daemon.Role{Name: pki.RoleHost, BindFlags: config.BindFlags, Prepare: prepare}
}
