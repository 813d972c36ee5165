// Package historytest builds histories for tests.
package historytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/history"
)

// Defaults of the VMs that Boot creates.
const (
	VMID   = 7
	DiskID = 0xd1
	// WallOffset makes time zero of the default clock a plausible Unix time.
	WallOffset = 1_700_000_000 * time.Second
)

// NewHeader returns the header of a VM named "vm" with two disks, DiskID and the next id.
func NewHeader(grantNumber uint32) history.GuestHeader {
	return history.GuestHeader{VMID: VMID, VMName: "vm", Host: "host-a", GrantNumber: grantNumber,
		Disks: []history.Disk{{ID: DiskID, SizeBytes: 1 << 30}, {ID: DiskID + 1, SizeBytes: 1 << 30}},
		Clock: history.Clock{Domain: 1, WallOffset: WallOffset}}
}

// Guest plays one incarnation. A copy of the struct is a snapshot of its memory.
type Guest struct {
	Writer *history.GuestWriter
	Header history.GuestHeader
	// Now is the time of the next record, and DiskIndex the disk of the next request.
	Now       time.Duration
	DiskIndex uint16
	Step      uint64

	test      testing.TB
	directory string
	lastID    history.RequestID
}

// Boot starts a lineage at time now.
func Boot(test testing.TB, directory string, header history.GuestHeader, now time.Duration) *Guest {
	guest := &Guest{test: test, directory: directory, lastID: history.NewRequestID(header.GrantNumber, 0)}
	return guest.MigrateTo(header, now)
}

// MigrateTo resumes a copy of g's state as a new incarnation at time now.
func (g *Guest) MigrateTo(header history.GuestHeader, now time.Duration) *Guest {
	writer, err := history.NewGuestWriter(g.directory, header)
	require.NoError(g.test, err)
	g.test.Cleanup(func() { require.NoError(g.test, writer.Close()) })
	child := *g
	child.Writer, child.Header, child.Now = writer, header, now
	writer.RecordResume(now, g.Step, g.Header.GrantNumber)
	child.Step++
	writer.RecordStep(now, child.Step)
	return &child
}

// Migrate pauses g and resumes it under grantNumber after pause.
func (g *Guest) Migrate(grantNumber uint32, pause time.Duration) *Guest {
	g.Pause(0)
	header := g.Header
	header.GrantNumber, header.Host = grantNumber, "host-b"
	return g.MigrateTo(header, g.Now+pause)
}

// Pause records a pause and the suspension of the queues.
func (g *Guest) Pause(carriedCount uint32) {
	g.Writer.RecordPause(g.Now, g.Step)
	g.Writer.RecordSuspend(g.Now, carriedCount)
}

// Resume ends a pause on the same host.
func (g *Guest) Resume() {
	g.Writer.RecordResume(g.Now, g.Step, g.Header.GrantNumber)
	g.TakeSteps(1)
}

// TakeSteps advances the step counter.
func (g *Guest) TakeSteps(stepCount uint64) {
	g.Step += stepCount
	g.Writer.RecordStep(g.Now, g.Step)
}

// SubmitScheduled submits a request that arrived at scheduledTime.
func (g *Guest) SubmitScheduled(operation history.Operation, firstBlock uint64, blockCount uint32, scheduledTime time.Duration) history.RequestID {
	g.lastID++
	g.Writer.RecordSubmission(g.Now, history.Submission{ID: g.lastID, Operation: operation, DiskIndex: g.DiskIndex,
		FirstBlock: firstBlock, BlockCount: blockCount, ScheduledTime: scheduledTime})
	return g.lastID
}

// Submit submits a request that arrives now.
func (g *Guest) Submit(operation history.Operation, firstBlock uint64, blockCount uint32) history.RequestID {
	return g.SubmitScheduled(operation, firstBlock, blockCount, g.Now)
}

// Complete completes a request with success. A read returns the data of
// writeIDs, in which zero stands for a block of zeros.
func (g *Guest) Complete(id history.RequestID, writeIDs ...history.RequestID) {
	var buffer [8]history.Stamp
	stamps := buffer[:0]
	for _, writeID := range writeIDs {
		stamp := history.Stamp{Kind: history.StampValid, WriteID: writeID}
		if writeID == 0 {
			stamp.Kind = history.StampZero
		}
		stamps = append(stamps, stamp)
	}
	g.Writer.RecordCompletion(g.Now, history.Completion{ID: id, DiskIndex: g.DiskIndex, Stamps: stamps})
}

// Write submits and completes a write of one block.
func (g *Guest) Write(block uint64) history.RequestID {
	id := g.Submit(history.OperationWrite, block, 1)
	g.Complete(id)
	return id
}

// Read submits and completes a read that returns writeIDs.
func (g *Guest) Read(firstBlock uint64, writeIDs ...history.RequestID) {
	g.Complete(g.Submit(history.OperationRead, firstBlock, uint32(len(writeIDs))), writeIDs...)
}

// EnterPhase records phase.
func (g *Guest) EnterPhase(phase history.Phase) { g.Writer.RecordPhase(g.Now, phase) }

// Finish records the orderly end of the boot.
func (g *Guest) Finish() { g.EnterPhase(history.PhaseFinished) }
