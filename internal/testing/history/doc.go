// Package history writes and reads the records that guests and store replicas
// keep for the checker. docs/development/history.md describes the format.
//
// A writer appends to a shared mapping of its file, so a record survives
// SIGKILL as soon as the method that wrote it returns, with no flush and no
// system call. Every method of a nil writer does nothing.
//
// # What a guest records
//
// One process is one incarnation and has one GuestWriter, created at launch,
// before any pause. All times are clock.Now() values of the current machine.
// Guest memory, which migrates, holds the step counter, the request counter,
// the grant number of the boot and the grant number of the copy that ran last.
//
//   - RecordResume, before the first step after a boot, a migration or a pause.
//     It is the first record of a file.
//     Pass the step counter and the last grant number exactly as found in guest
//     memory (both zero in a boot). Then store this copy's grant number there.
//   - RecordStep, at the start of every step, after incrementing the counter.
//     guest_progress_ratio is the rate of this counter, so it should count
//     executed guest work at a steady rate, not wake-ups for I/O.
//   - RecordSubmission, before the request is published in avail.idx. Set the
//     status byte to StatusUnset first. Fill each written block with FillBlock.
//   - RecordCompletion, for every used-ring entry, expected or not, before the
//     guest acts on it. Invalidate each block of a read buffer with
//     InvalidateBlock before the submission, and pass its ParseBlock result.
//   - RecordPause, after the last step and before memory is handed over. It is
//     not called for throttling, nor for a guest that is already paused.
//   - RecordSuspend, after the queues have stopped, following RecordPause.
//   - RecordPhase, at each change of phase, once per boot.
//   - RecordMemoryMismatch, for each page that fails verification.
//
// # What a replica records
//
// One store process has one ReplicaWriter.
//
//   - RecordWrite, for each write or zero request of a host that reaches the
//     epoch check, in the same atomic step as the check. Repair writes and
//     requests refused for another reason, such as an old configuration, are
//     not recorded.
//   - RecordFence, when a raised fence has become durable, before any reply
//     that acknowledges it. Also when a new incarnation has durably joined a
//     segment with the fence of the previous one.
package history
