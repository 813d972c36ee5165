package grants

import (
	"slices"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/rpc/nodepb"
)

// AdmitDisk makes a stopped VM's grants continue those of a disk that it is about to get. Both permits are ForGrant.
func (s *Set) AdmitDisk(vmPermit, diskPermit Permit, added *Ledger) {
	vmPermit.mustCover(ForGrant, s.ledgers...)
	diskPermit.mustCover(ForGrant, added)
	previous := s.record.LastGrantNumber
	number := max(previous, added.disk.LastGrantNumber)
	s.raiseNumber(number)
	s.vm.SupersedeCopies(number) // No earlier copy has this disk.
	for _, l := range s.ledgers {
		l.disk.SkipUnusedGrants(previous, number)
	}
	added.disk.SkipUnusedGrants(added.disk.LastGrantNumber, number)
}

// ReplaceDisks takes the ledgers of the disks that the VM's spec names, in its order. Each other disk gets its own counter again.
func (s *Set) ReplaceDisks(ledgers []*Ledger) {
	s.savePendingConfirmation()
	for _, l := range s.ledgers {
		if !slices.Contains(ledgers, l) {
			l.leaveSet()
		}
	}
	s.ledgers = nil // Permits share the old slice.
	for _, l := range ledgers {
		s.AttachDisk(l)
	}
}

func (l *Ledger) leaveSet() {
	edited := l.editRecord()
	edited.LastGrantNumber, edited.RecordedGrantNumber = l.getRecordedNumber(), nil
	l.set = nil
	l.disk.LowerExactGrantNumber(edited.LastGrantNumber)
}

// AdmitDiskWhileRunning lets the owner's copy use a further disk under its own grant number. Both permits are ForGrant.
// If the disk has had that number, it returns an error, and makes the VM's next grant high enough.
func (s *Set) AdmitDiskWhileRunning(vmPermit, diskPermit Permit, added *Ledger) error {
	vmPermit.mustCover(ForGrant, s.ledgers...)
	diskPermit.mustCover(ForGrant, added)
	usedNumber, ownerNumber := added.disk.LastGrantNumber, s.record.Owner.GrantNumber
	if usedNumber >= ownerNumber {
		s.raiseNumber(usedNumber)
		return apicall.NewStateError("disk %q has had grant %d, and VM %q runs under grant %d; run `vm migrate %[3]s` once, and attach the disk afterwards",
			added.disk.Name, usedNumber, s.record.Spec.Name, ownerNumber)
	}
	added.endOperatorGrant()
	added.disk.SkipUnusedGrants(usedNumber, ownerNumber-1)
	return nil
}

// SignOwnerGrant returns the assignment of a disk that AdmitDiskWhileRunning has accepted.
func (s *Set) SignOwnerGrant(permit Permit, l *Ledger) *nodepb.DiskAssignment {
	return s.signAssignment(permit, l, s.record.Owner, "")
}

// SaveDetachedState takes the store state with which the owner has given up the disk of l, which may be empty.
func (s *Set) SaveDetachedState(l *Ledger, state []byte) error {
	if len(state) == 0 {
		return nil
	}
	// The owner still runs, so the later grants are those of failed attempts.
	return l.saveStoreState(state, s.record.LastGrantNumber)
}
