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
	// evidenceTimeout is the time within which any fault is reported. A host with an idle guest needs 12 s to notice a
	// broken link, and a slow replica postpones its comparison for up to 20 s.
	evidenceTimeout      = 22 * time.Second
	evidencePollInterval = 250 * time.Millisecond
)

// SetStoreMaintenance implements the operator API. Unless it is forced, it first waits while AwaitsEvidence.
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
		return exists && isChecked && m.AwaitsEvidence(s, startTime) && findCause(s) == ""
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
			m.scheduleAfter(evidencePollInterval, checkWait)
			return
		}
		applied, applyErr = apply()
		m.config.NotifyTopic(topic)
	}
	m.scheduleAfter(evidencePollInterval, checkWait)
	return apicall.Query[*apiv1.Store]{Topics: []apicall.Topic{topic}, Poll: func() (*apiv1.Store, bool, error) {
		if applyErr != nil || applied.Poll == nil {
			return nil, applyErr != nil, applyErr
		}
		return applied.Poll()
	}}
}

// AwaitsEvidence reports whether a store that shares a segment with s may not have reported a cut or a missed write from before startTime.
func (m *Manager) AwaitsEvidence(s *Store, startTime time.Time) bool {
	isUnconfirmed := func(r replica) bool {
		age := time.Duration(r.store.heartbeat.GetEvidenceAgeNs())
		return r.store != s && r.store.IsConnected() && (r.store.heartbeatTime.IsZero() || age > 0 && r.store.heartbeatTime.Add(-age).Before(startTime))
	}
	return m.getTimeSince(startTime) < evidenceTimeout &&
		slices.ContainsFunc(s.replicas, func(own *replica) bool { return slices.ContainsFunc(own.group.getMembers(), isUnconfirmed) })
}
