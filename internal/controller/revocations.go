package controller

import (
	"context"
	"time"

	"drainless/internal/controller/etcd"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/revocation"
)

const revocationInterval = 500 * time.Millisecond

// followRevocations merges this controller's revocations with the leader's until ctx ends.
func (d *daemon) followRevocations(ctx context.Context, election *etcd.Election) {
	client := &revocation.Client{List: d.config.Credentials.GetRevocations()}
	for clock.Sleep(ctx, revocationInterval) == nil {
		leadership, _, termChanged := election.GetLeader()
		if leadership.Name == "" || leadership.Name == d.service.Name {
			continue
		}
		connection, err := d.config.Transport.NewClient([]string{leadership.Address}, pki.RoleController)
		if err != nil {
			continue
		}
		for isCurrent := true; isCurrent; {
			if err := client.Exchange(ctx, connection); err != nil {
				d.config.Logger.Debug("cannot exchange revocations with the leader", "error", err)
			}
			select {
			case <-time.After(revocationInterval):
			case <-termChanged:
				isCurrent = false
			case <-ctx.Done():
				isCurrent = false
			}
		}
		_ = connection.Close() // No call is open.
	}
}
