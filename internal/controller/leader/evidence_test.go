package leader

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
	"drainless/internal/controller/relay"
	"drainless/internal/testing/knownissue"
)

func TestEvidenceOfMissingRecords(t *testing.T) {
	for name, test := range map[string]struct {
		knownCount, admittedCount, rollbackCount, foreignCount int
		isDisproved, isConfirmed, isConfirmedAfterTimeout      bool
	}{
		"no store node":                {},
		"a minority":                   {knownCount: 3, admittedCount: 1, isConfirmedAfterTimeout: true},
		"one new node":                 {admittedCount: 1, isConfirmedAfterTimeout: true},
		"one false rollback":           {knownCount: 3, admittedCount: 2, rollbackCount: 1, isConfirmed: true, isConfirmedAfterTimeout: true},
		"one foreign node":             {knownCount: 3, admittedCount: 1, foreignCount: 1, isConfirmedAfterTimeout: true},
		"two foreign nodes":            {knownCount: 3, admittedCount: 3, foreignCount: 2, isConfirmed: true, isConfirmedAfterTimeout: true},
		"the same, with one node down": {knownCount: 3, admittedCount: 2, foreignCount: 2, isConfirmed: true, isConfirmedAfterTimeout: true},
		"only a refused node":          {foreignCount: 1, isDisproved: true},
		"one empty node":               {admittedCount: 1, foreignCount: 2, isDisproved: true},
		"two witnesses of a rollback":  {knownCount: 5, admittedCount: 3, rollbackCount: 2, isDisproved: true},
	} {
		now := time.Now()
		evidence := newRecordsEvidence(nil, now)
		evidence.knownStoreCount, evidence.hasDisk = test.knownCount, test.knownCount > 0
		evidence.noteRefusal("host", &relay.PositionRefusal{IsRolledBack: true})
		for range 2 {
			for index := range test.admittedCount {
				evidence.noteRefusal(fmt.Sprint("admitted-", index), &relay.PositionRefusal{IsStore: true})
				evidence.noteAdmission(fmt.Sprint("admitted-", index), true)
			}
			for index := range test.rollbackCount + test.foreignCount {
				evidence.noteRefusal(fmt.Sprint("refused-", index), &relay.PositionRefusal{IsStore: true, IsRolledBack: index < test.rollbackCount})
			}
		}
		require.Equal(t, test.isDisproved, evidence.findDisproof() != nil, name)
		require.Equal(t, test.isConfirmed, evidence.areRecordsConfirmed(now), name)
		require.Equal(t, test.isConfirmedAfterTimeout, evidence.areRecordsConfirmed(now.Add(confirmationTimeout)), name)
	}
}

func TestMajorityOutweighsForeignNodesOnlyInRecordsWithADisk(t *testing.T) {
	for _, hasDisk := range []bool{false, true} {
		records := []record.Record{&record.Store{}, &record.Store{}, &record.Store{}}
		if hasDisk {
			records = append(records, &record.Disk{})
		}
		evidence := newRecordsEvidence(records, time.Now())
		for index := range minStoreCount {
			evidence.noteAdmission(fmt.Sprint("admitted-", index), true)
			evidence.noteRefusal(fmt.Sprint("refused-", index), &relay.PositionRefusal{IsStore: true})
		}
		require.Equal(t, hasDisk, evidence.findDisproof() == nil)
	}
}

func TestNodesWithoutAPositionAreNoMajority(t *testing.T) {
	evidence := newRecordsEvidence([]record.Record{&record.Store{}, &record.Store{}, &record.Store{}, &record.Disk{}}, time.Now())
	for index := range minStoreCount {
		evidence.noteAdmission(fmt.Sprint("admitted-", index), index == 0)
		evidence.noteRefusal(fmt.Sprint("refused-", index), &relay.PositionRefusal{IsStore: true})
	}
	require.NotNil(t, evidence.findDisproof())
}

func admitStoresWithoutAPosition(now time.Time, admittedCount int) recordsEvidence {
	evidence := newRecordsEvidence([]record.Record{&record.Store{}, &record.Store{}, &record.Store{}, &record.Disk{}}, now)
	for index := range admittedCount {
		evidence.noteAdmission(fmt.Sprint("admitted-", index), false)
	}
	return evidence
}

func TestNodesWithoutAPositionConfirmRecordsOnlyAfterTheTimeout(t *testing.T) {
	now := time.Now()
	evidence := admitStoresWithoutAPosition(now, 3)
	require.False(t, evidence.areRecordsConfirmed(now))
	require.True(t, evidence.areRecordsConfirmed(now.Add(confirmationTimeout)))
}

func TestNodesOfAnEarlierReleaseOutweighTwoForeignOnes(t *testing.T) {
	evidence := admitStoresWithoutAPosition(time.Now(), 2)
	for index := range 2 {
		evidence.noteRefusal(fmt.Sprint("foreign-", index), &relay.PositionRefusal{IsStore: true})
	}
	var violation error
	if evidence.findDisproof() != nil {
		violation = errors.New("intact records count as outdated")
	}
	knownissue.ExpectFailure(t, "foreign-stores-stop-the-api-during-upgrade", violation)
}
