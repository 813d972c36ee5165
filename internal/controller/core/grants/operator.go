package grants

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/writes"
	"drainless/internal/rpc/vdisk"
)

// operatorGrantTimeout is how long an import or export may fail to renew its grant
// before a replica that waits for it supersedes it.
const operatorGrantTimeout = 10 * time.Second

// IssueOperatorGrant returns the grant of an import or export, without the view of the disk.
// Its BootID is imageID: for a snapshot, the saved image that is current before its fence, and otherwise zero.
func (l *Ledger) IssueOperatorGrant(permit Permit, operatorName string, attemptID, imageID uint64) *apiv1.GrantDiskResponse {
	d, number := l.disk, l.reserveNumber(0)
	l.editRecord().OperatorGrantNumber = number
	l.renewalTime = l.config.Clock.Now()
	if l.set != nil {
		for _, other := range l.set.ledgers {
			if other != l {
				other.disk.SkipUnusedGrants(number-1, number)
			}
		}
	}
	return &apiv1.GrantDiskResponse{
		Grant: l.signGrant(permit, vdisk.Grant{Number: number, Host: vdisk.GetOperatorHolder(operatorName), BootID: imageID, Attempt: attemptID}), GrantNumber: number,
		Segments: l.config.Storage.SignConfigurations(d, 0), MergedStoreState: d.StoreState, ExactStoreState: d.BuildExactState(number),
	}
}

func (l *Ledger) endOperatorGrant() {
	writes.Set(l.config.Writes, l.disk.Disk, &l.disk.OperatorGrantNumber, 0)
	l.disk.EndImport()
}

func (l *Ledger) isOperatorGrantOverdue() bool {
	return l.config.Clock.IsDeadlineReached(cmp.Or(l.renewalTime, l.manager.startTime).Add(operatorGrantTimeout))
}

// EndOverdueOperatorGrant supersedes an import or export that has stopped renewing its grant.
func (l *Ledger) EndOverdueOperatorGrant() {
	if l.disk.OperatorGrantNumber != 0 && l.config.HasSynced() && l.isOperatorGrantOverdue() {
		l.endOperatorGrant()
	}
}

// checkOperatorGrant returns an error unless number is the disk's latest grant, and has not ended.
func (l *Ledger) checkOperatorGrant(number uint32) error {
	switch {
	case number == l.disk.OperatorGrantNumber && number != 0:
		// The disks of a VM share their numbers, so a higher one may be that of another disk's transfer.
		return nil
	case number != l.getLastNumber():
		return apicall.NewStateError("grant %d has taken over the disk: a VM or another copy has started", l.getLastNumber())
	}
	return apicall.NewStateError("grant %d has ended, or was not renewed within %s", number, operatorGrantTimeout)
}

// RenewOperatorGrant extends the grant in request, and begins its import if request has ImportDataBytes.
func (l *Ledger) RenewOperatorGrant(request *apiv1.RenewDiskGrantRequest) error {
	if err := l.checkOperatorGrant(request.GrantNumber); err != nil {
		return err
	}
	l.renewalTime = l.config.Clock.Now()
	if request.ImportDataBytes == nil {
		l.disk.UpdateImport()
		return nil
	}
	return l.BeginImport(*request.ImportDataBytes)
}

// BeginImport reserves dataBytes on the store nodes for as long as the import renews its grant.
func (l *Ledger) BeginImport(dataBytes uint64) error {
	if err := l.disk.BeginImport(segments.SplitImportBytes(dataBytes, l.disk.SizeBytes)); err != nil {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	l.editRecord().IsIncomplete = true
	l.renewalTime = l.config.Clock.Now()
	l.expireImport()
	return nil
}

func (l *Ledger) expireImport() {
	if l.isOperatorGrantOverdue() {
		l.disk.EndImport()
	} else {
		l.config.Clock.Schedule(l.renewalTime.Add(operatorGrantTimeout), l.expireImport)
	}
}

// ReleaseOperatorGrant merges the state in request with the stored one, so a late or repeated call is harmless.
func (l *Ledger) ReleaseOperatorGrant(request *apiv1.ReleaseDiskRequest) error {
	grantErr, exactNumber := l.checkOperatorGrant(request.GrantNumber), l.getLastNumber()
	if grantErr != nil { // Otherwise the later grants are for other disks of its VM.
		exactNumber = min(request.GrantNumber, exactNumber)
	}
	if err := l.saveStoreState(request.StoreState, exactNumber); err != nil {
		return err
	}
	if grantErr != nil {
		if request.IsImportComplete && l.disk.IsIncomplete {
			return grantErr
		}
		return nil
	}
	if request.IsImportComplete {
		l.editRecord().IsIncomplete, l.editRecord().ImportIndexBytes = false, l.disk.GetRunningImportSize().IndexBytes
	}
	l.openSurvey = nil // Its answers may predate the end of the import.
	l.endOperatorGrant()
	if l.set != nil {
		l.set.vm.QueueReconcile()
	}
	return nil
}

// EnsureImportComplete returns an error if the disk has only a part of its image.
func (l *Ledger) EnsureImportComplete() error {
	if !l.disk.IsIncomplete {
		return nil
	}
	// The import may have completed under records that are lost.
	if _, err := l.Authorize(ForGrant); err != nil || !l.disk.IsIncomplete {
		return err
	}
	return apicall.NewStateError("the import or clone of disk %q has not completed; wait for it or delete the disk, or for an import repeat it with --overwrite", l.disk.Name)
}

// EnsureImportsComplete is EnsureImportComplete for every disk of the VM.
func (s *Set) EnsureImportsComplete() (err error) {
	for _, l := range s.ledgers {
		err = cmp.Or(err, l.EnsureImportComplete())
	}
	return err
}

// MarkImportsComplete is for a VM that runs. Only a backup from during an import can call its disks incomplete.
func (s *Set) MarkImportsComplete() {
	for _, l := range s.ledgers {
		if l.disk.IsIncomplete {
			l.editRecord().IsIncomplete = false
			l.endOperatorGrant()
		}
	}
}

// HasImageTransfer reports whether an import or export of one of the VM's disks may run.
func (s *Set) HasImageTransfer() bool {
	return slices.ContainsFunc(s.ledgers, func(l *Ledger) bool {
		return l.disk.OperatorGrantNumber != 0 && l.disk.OperatorGrantNumber >= s.record.Owner.GetGrantNumber() && !l.isOperatorGrantOverdue()
	})
}

func (l *Ledger) applyImportState(survey *segments.Survey) {
	if l.isImportDecidedBy(survey) {
		writes.Set(l.config.Writes, l.disk.Disk, &l.disk.IsIncomplete, survey.IsIncomplete())
	}
}

// isImportDecidedBy reports whether the survey's fence is at least as recent as the record's IsIncomplete.
func (l *Ledger) isImportDecidedBy(survey *segments.Survey) bool {
	number, startCount, recordedNumber := survey.Fence.GrantNumber(), survey.Fence.StartCount(), l.getRecordedNumber()
	if startCount == 0 || number < l.disk.OperatorGrantNumber || !survey.HasQuorum && number < recordedNumber {
		return false
	}
	// An import sets the record's flag after its first start, and the mark with its second.
	return startCount >= vdisk.IncompleteStartCount || survey.HasHostGrant || number > recordedNumber
}
