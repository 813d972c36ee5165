package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const fullEtcdProblem = "etcd has reached its quota and refuses writes (NOSPACE); " +
	"if an external etcd does not recover, run `etcdctl compact REVISION` and `etcdctl defrag --cluster`, or raise its --quota-backend-bytes, and then `etcdctl alarm disarm`; " +
	"the embedded one recovers by itself, unless the controller's log asks for a higher --etcd-quota"

// GetProblem returns why this controller cannot claim a term, if that may need an operator, or "".
func (e *Election) GetProblem() string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isEtcdFull {
		return fullEtcdProblem
	}
	return ""
}

func (e *Election) recordClaimResult(err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isEtcdFull = errors.Is(err, rpctypes.ErrNoSpace)
}

// clearSpaceAlarms ends the NOSPACE alarm, which a member raises when its database
// reaches its quota. All members refuse every write until then.
func (m *Member) clearSpaceAlarms(ctx context.Context) error {
	alarms := selectSpaceAlarms(m.etcd.Server.Alarms())
	if len(alarms) == 0 {
		return nil
	}
	err := m.reclaimSpace(ctx, alarms)
	if err == nil {
		m.config.Logger.Warn("etcd had reached its quota; its history is dropped and the alarm cleared", "database_bytes", m.etcd.Server.Backend().Size())
	}
	return err
}

// reclaimSpace also clears the alarms of other members, which may be dead. A live one that is still full raises its own again.
func (m *Member) reclaimSpace(ctx context.Context, alarms []*etcdserverpb.AlarmMember) error {
	server := m.etcd.Server
	if revision := server.KV().Rev(); revision > server.KV().FirstRev() {
		if _, err := m.Client.Compact(ctx, revision, clientv3.WithCompactPhysical()); err != nil {
			return fmt.Errorf("compact revision %d: %w", revision, err)
		}
	}
	// The database counts freed pages only after its next transaction.
	server.Backend().ForceCommit()
	if usedBytes, quotaBytes := server.Backend().SizeInUse(), server.Cfg.QuotaBackendBytes; usedBytes > quotaBytes/10*9 {
		return fmt.Errorf("the records take %d of %d bytes; raise --etcd-quota on every controller", usedBytes, quotaBytes)
	}
	if err := server.Defragment(); err != nil {
		return fmt.Errorf("defragment the database: %w", err)
	}
	return disarmAlarms(ctx, m.Client, alarms)
}

func selectSpaceAlarms(alarms []*etcdserverpb.AlarmMember) []*etcdserverpb.AlarmMember {
	return slices.DeleteFunc(alarms, func(alarm *etcdserverpb.AlarmMember) bool { return alarm.Alarm != etcdserverpb.AlarmType_NOSPACE })
}

func disarmAlarms(ctx context.Context, client *clientv3.Client, alarms []*etcdserverpb.AlarmMember) error {
	for _, alarm := range alarms {
		if _, err := client.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm)); err != nil {
			return fmt.Errorf("clear the alarm of member %x: %w", alarm.MemberID, err)
		}
	}
	return nil
}
