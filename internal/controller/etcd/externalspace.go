package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"drainless/internal/controller/record"
	"drainless/internal/platform/clock"
)

// RunExternalMaintenance frees space in an external etcd whenever that refuses a claim for its quota, until ctx ends.
func (e *Election) RunExternalMaintenance(ctx context.Context) {
	errorLimit, wasFull := rate.Sometimes{Interval: time.Minute}, false
	for clock.Sleep(ctx, maintenanceInterval) == nil {
		if e.GetProblem() == "" {
			if wasFull {
				e.measureSpace(ctx)
			}
			continue
		}
		wasFull = true
		startTime := time.Now()
		if err := e.reclaimExternalSpace(ctx); err != nil {
			errorLimit.Do(func() { e.logger.Error("etcd has reached its quota and refuses writes", "error", err) })
		}
		// If the records themselves fill etcd, it must still have time to serve a backup.
		_ = clock.Sleep(ctx, 4*time.Since(startTime))
	}
}

// CheckRecordSpace fails while an external etcd that was full is nearly full again. The rest is for renewals and deletions.
func (e *Election) CheckRecordSpace() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.quotaBytes > 0 && e.usedBytes > e.quotaBytes/10*9 {
		return fmt.Errorf("etcd uses %d of its %d bytes; raise its --quota-backend-bytes, or delete disks and wait for its next compaction", e.usedBytes, e.quotaBytes)
	}
	return nil
}

// recordWrites estimates the growth until the next measureSpace. The database's pages may be half empty.
func (e *Election) recordWrites(changes []record.Change) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, change := range changes {
		e.usedBytes += 2 * int64(len(change.Value))
	}
}

func (e *Election) measureSpace(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	// Client.Status would open a connection for each call.
	if status, err := etcdserverpb.NewMaintenanceClient(e.client.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{}); err == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.usedBytes, e.quotaBytes = status.DbSizeInUse, status.DbSizeQuota // etcd 3.5 reports a quota of zero.
	}
}

func (e *Election) reclaimExternalSpace(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(1+len(e.client.Endpoints()))*loadTimeout)
	defer cancel()
	if err := e.dropHistory(ctx); err != nil {
		return err
	}
	for endpoints := e.client.Endpoints(); ; endpoints = endpoints[1:] {
		// A defragmentation blocks its member, so none starts once another controller has cleared the alarms.
		response, err := e.client.AlarmList(ctx)
		if err != nil {
			return fmt.Errorf("list the alarms: %w", err)
		}
		alarms := selectSpaceAlarms(response.Alarms)
		if len(alarms) == 0 {
			return nil
		}
		if len(endpoints) == 0 {
			e.logger.Warn("etcd has reached its quota; its unused space is freed. If this repeats, raise its --quota-backend-bytes or delete disks")
			e.measureSpace(ctx)
			return disarmAlarms(ctx, e.client, alarms)
		}
		// A member that stays full raises its alarm again, and a dead one must not block the others.
		if err := defragmentMember(ctx, e.client, endpoints[0]); err != nil {
			e.logger.Warn("cannot defragment a member of etcd", "address", endpoints[0], "error", err)
		}
	}
}

// dropHistory leaves that of a shared etcd to its own compaction, and fails until a defragmentation would make room in it.
func (e *Election) dropHistory(ctx context.Context) error {
	revision, err := checkSoleUser(ctx, e.client)
	if errors.Is(err, errShared) {
		if status := readStatus(ctx, e.client.ActiveConnection()); status != nil && status.DbSizeInUse <= cmp.Or(status.DbSizeQuota, status.DbSize)/10*9 {
			return nil
		}
		// The database counts freed pages only after further transactions, and under the alarm it has none. Clearing
		// the alarm is one. It admits no write above the quota, since the next one raises it again.
		if response, listErr := e.client.AlarmList(ctx); listErr == nil {
			err = errors.Join(err, disarmAlarms(ctx, e.client, selectSpaceAlarms(response.Alarms)))
		}
	}
	if err != nil {
		return fmt.Errorf("the controllers leave its history alone, and wait until a tenth of its quota is unused: %w", err)
	}
	if _, err := e.client.Compact(ctx, revision, clientv3.WithCompactPhysical()); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("compact revision %d: %w", revision, err)
	}
	return nil
}

var errShared = errors.New("etcd has keys of another program")

// refuseSharedEtcd keeps new records out of an etcd in which the controllers could never free space.
func refuseSharedEtcd(ctx context.Context, client *clientv3.Client) error {
	_, err := checkSoleUser(ctx, client)
	if errors.Is(err, errShared) {
		return unreadableError{fmt.Errorf("--etcd-endpoints: %w, so the controllers could not free space in it; give them an etcd of their own, or omit the flag", err)}
	}
	return err
}

// checkSoleUser returns the current revision, or an error if etcd has a key of another program, which may need the history.
func checkSoleUser(ctx context.Context, client *clientv3.Client) (revision int64, err error) {
	for _, keyRange := range [][2]string{{"\x00", restoredKey}, {restoredKey + "\x00", keyPrefix}, {clientv3.GetPrefixRangeEnd(keyPrefix), "\x00"}} {
		response, err := repeatRequest(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
			return client.Get(ctx, keyRange[0], clientv3.WithRange(keyRange[1]), clientv3.WithCountOnly())
		})
		if err != nil {
			return 0, fmt.Errorf("count the keys of other programs: %w", err)
		}
		if response.Count > 0 {
			return 0, errShared
		}
		revision = response.Header.Revision
	}
	return revision, nil
}

func defragmentMember(ctx context.Context, client *clientv3.Client, endpoint string) error {
	statusCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	_, err := client.Status(statusCtx, endpoint)
	if err == nil {
		_, err = client.Defragment(ctx, endpoint)
	}
	return err
}
