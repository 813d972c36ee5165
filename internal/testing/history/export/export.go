// Package export prints a history as JSON Lines, for checkers that share no
// code with this one. docs/development/history.md describes the lines.
package export

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
)

// formatVersion is the version of the exported lines.
const formatVersion = 1

// WriteJSONLines writes every record in directory and its subdirectories, file
// by file. A damaged file ends with a "damage" line, the other files follow,
// and the result is an error.
func WriteJSONLines(output io.Writer, directory string) error {
	guestPaths, replicaPaths, err := catalog.ListFiles(directory)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(output, 1<<20)
	fmt.Fprintf(buffered, `{"type":"export","version":%d,"block_bytes":%d}`+"\n", formatVersion, history.BlockBytes)
	var damage []error
	for _, path := range append(guestPaths, replicaPaths...) {
		write := writeReplicaFile
		if history.IsGuestFile(path) {
			write = writeGuestFile
		}
		if err := write(buffered, path); err != nil {
			fmt.Fprintf(buffered, `{"type":"damage","error":%s}`+"\n", quoteString(err.Error()))
			damage = append(damage, err)
		}
		if err := buffered.Flush(); err != nil {
			return fmt.Errorf("write exported history: %w", err)
		}
	}
	return errors.Join(damage...)
}

func quoteString(text string) []byte {
	quoted, _ := json.Marshal(text) // Every string has an encoding.
	return quoted
}

func formatClock(clock history.Clock) string {
	return fmt.Sprintf(`"clock_domain":"%016x","wall_offset_ns":%d`, clock.Domain, clock.WallOffset)
}

func formatEpoch(epoch uint64) string { return fmt.Sprintf("[%d,%d]", epoch>>32, uint32(epoch)) }

func writeGuestFile(output *bufio.Writer, path string) error {
	isFirst := true
	return catalog.ReadGuestFile(path, func(header *history.GuestHeader, record *history.GuestRecord) error {
		if isFirst {
			writeIncarnation(output, header)
			isFirst = false
		}
		writeGuestRecord(output, record)
		_, err := output.WriteString("}\n")
		return err
	})
}

func writeIncarnation(output *bufio.Writer, header *history.GuestHeader) {
	fmt.Fprintf(output, `{"type":"incarnation","vm_id":"%016x","vm":%s,"host":%s,"grant":%d,%s,"disks":[`,
		header.VMID, quoteString(header.VMName), quoteString(header.Host), header.GrantNumber, formatClock(header.Clock))
	for index, disk := range header.Disks {
		if index > 0 {
			fmt.Fprint(output, ",")
		}
		fmt.Fprintf(output, `{"id":"%016x","bytes":%d}`, disk.ID, disk.SizeBytes)
	}
	fmt.Fprint(output, "]}\n")
}

var guestTypes = map[history.Kind]string{
	history.KindResume: "resume", history.KindPause: "pause", history.KindSuspend: "suspend", history.KindStep: "step",
	history.KindPhase: "phase", history.KindSubmission: "submit", history.KindCompletion: "complete",
	history.KindMemoryMismatch: "memory_mismatch",
}

// writeGuestRecord leaves the object open.
func writeGuestRecord(output *bufio.Writer, record *history.GuestRecord) {
	fmt.Fprintf(output, `{"type":"%s","time_ns":%d,"step":%d`, guestTypes[record.Kind], record.Time, record.Step)
	switch record.Kind {
	case history.KindResume:
		fmt.Fprintf(output, `,"previous_grant":%d`, record.PreviousGrantNumber)
	case history.KindSuspend:
		fmt.Fprintf(output, `,"carried":%d`, record.CarriedCount)
	case history.KindPhase:
		fmt.Fprintf(output, `,"phase":"%s"`, record.Phase)
	case history.KindMemoryMismatch:
		fmt.Fprintf(output, `,"address":%d`, record.Address)
	case history.KindSubmission:
		submission := &record.Submission
		fmt.Fprintf(output, `,"id":"%s","operation":"%s","disk_index":%d,"queue":%d,"first_block":%d,"block_count":%d,"scheduled_ns":%d`,
			submission.ID, submission.Operation, submission.DiskIndex, submission.Queue, submission.FirstBlock, submission.BlockCount,
			submission.ScheduledTime)
	case history.KindCompletion:
		writeCompletion(output, &record.Completion)
	}
}

func writeCompletion(output *bufio.Writer, completion *history.Completion) {
	if completion.ID == 0 {
		fmt.Fprint(output, `,"id":null`)
	} else {
		fmt.Fprintf(output, `,"id":"%s"`, completion.ID)
	}
	fmt.Fprintf(output, `,"disk_index":%d,"queue":%d,"head":%d,"status":%d,"stamps":[`,
		completion.DiskIndex, completion.Queue, completion.Head, completion.Status)
	for index, stamp := range completion.Stamps {
		if index > 0 {
			fmt.Fprint(output, ",")
		}
		switch stamp.Kind {
		case history.StampValid:
			fmt.Fprintf(output, `"%s"`, stamp.WriteID)
		case history.StampZero:
			fmt.Fprint(output, `"zero"`)
		case history.StampMisplaced:
			fmt.Fprintf(output, `"misplaced %s %016x %d"`, stamp.WriteID, stamp.DiskID, stamp.Offset)
		case history.StampCorrupt:
			fmt.Fprint(output, `"corrupt"`)
		}
	}
	fmt.Fprint(output, "]")
}

func writeReplicaFile(output *bufio.Writer, path string) error {
	isFirst := true
	return catalog.ReadReplicaFile(path, func(header *history.ReplicaHeader, record *history.ReplicaRecord) error {
		if isFirst {
			fmt.Fprintf(output, `{"type":"store_process","node":%s,%s}`+"\n", quoteString(header.Node), formatClock(header.Clock))
			isFirst = false
		}
		if write := &record.Write; record.Kind == history.KindWrite {
			fmt.Fprintf(output, `{"type":"replica_write","accepted":%t,"epoch":%s,"sequence":%d,"first_block":%d,"block_count":%d`,
				write.IsAccepted, formatEpoch(write.Epoch), write.Sequence, write.FirstBlock, write.BlockCount)
		} else {
			fmt.Fprint(output, `{"type":"replica_fence"`)
		}
		replica := &record.Replica
		_, err := fmt.Fprintf(output, `,"time_ns":%d,"disk":"%016x","segment":%d,"config_version":%d,"joined_version":%d,"voting":%t,"fence":%s}`+"\n",
			record.Time, replica.DiskID, replica.Segment, replica.ConfigVersion, replica.JoinedVersion, replica.IsVoting, formatEpoch(replica.Fence))
		return err
	})
}
