package segments

import (
	"errors"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
)

const (
	// maxMaintenanceDuration bounds how long a forgotten maintenance can delay a repair.
	maxMaintenanceDuration = 7 * 24 * time.Hour
	// hostEchoTimeout is the time within which a host with an idle guest reports a broken link: 5 s until its ping, 6.4 s for the answer, and the reports' delays.
	hostEchoTimeout      = 14 * time.Second
	hostEchoPollInterval = 250 * time.Millisecond
)

// SetStoreMaintenance implements the operator API. Unless it is forced, it waits until the peers of the store have
// heard from their hosts since the request: a cut link would otherwise be unreported for up to hostEchoTimeout.
func (service Service) SetStoreMaintenance(request *apiv1.SetStoreMaintenanceRequest) (query apicall.Query[*apiv1.Store], err error) {
	m, duration := service.manager, time.Duration(request.DurationNs)
	if duration < 0 || duration > maxMaintenanceDuration {
		return query, apicall.NewInvalidError("the duration is %s, expected 0 to %s", duration, maxMaintenanceDuration)
	}
	// A node that has no stream to the leader may still serve hosts.
	isChecked, startTime := duration > 0 && !request.Force, m.config.GetTime()
	findCause := func(s *Store) string {
		return m.FindOutageCause(s, func(other *Store) bool { return m.config.IsStoreDown(other.Name) })
	}
	mustWait := func() bool {
		s, exists := m.stores.Get(request.Name)
		return exists && isChecked && m.getTimeSince(startTime) < hostEchoTimeout && m.awaitsHostEcho(s, startTime) && findCause(s) == ""
	}
	applyRequest := func() (apicall.Query[*apiv1.Store], error) {
		return service.changeStore(request.RequestId, request.Name, func(s *Store) error {
			if isChecked {
				if cause := findCause(s); cause != "" {
					return errors.New(cause)
				}
			}
			m.SetMaintenance(s, duration)
			return nil
		})
	}
	if !mustWait() || service.requests.Get(request.RequestId) != nil {
		return applyRequest()
	}
	return m.deferStoreQuery(request.Name, mustWait, applyRequest), nil
}

// deferStoreQuery answers with the result of apply, which it calls once mustWait is false.
func (m *Manager) deferStoreQuery(name string, mustWait func() bool, apply func() (apicall.Query[*apiv1.Store], error)) apicall.Query[*apiv1.Store] {
	var applied apicall.Query[*apiv1.Store]
	var applyErr error
	topic := apicall.Topic{Store: name}
	var checkWait func()
	checkWait = func() {
		if mustWait() {
			m.scheduleAfter(hostEchoPollInterval, checkWait)
			return
		}
		applied, applyErr = apply()
		m.config.NotifyTopic(topic)
	}
	m.scheduleAfter(hostEchoPollInterval, checkWait)
	return apicall.Query[*apiv1.Store]{Topics: []apicall.Topic{topic}, Poll: func() (*apiv1.Store, bool, error) {
		if applyErr != nil || applied.Poll == nil {
			return nil, applyErr != nil, applyErr
		}
		return applied.Poll()
	}}
}

// awaitsHostEcho reports whether a store that shares a running VM's segment with s may have heard nothing from some host since startTime.
func (m *Manager) awaitsHostEcho(s *Store, startTime time.Time) bool {
	isUnconfirmed := func(r replica) bool {
		silence := time.Duration(r.store.heartbeat.GetHostSilenceNs())
		return r.store != s && r.store.IsConnected() && silence > 0 && r.store.heartbeatTime.Add(-silence).Before(startTime)
	}
	for r, id := range s.iterateReplicas() {
		if slices.ContainsFunc(r.group.getMembers(), isUnconfirmed) {
			if hostName, _ := m.config.GetDiskUser(id.disk.Id); hostName != "" {
				return true
			}
		}
	}
	return false
}
