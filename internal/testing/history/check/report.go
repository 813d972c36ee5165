package check

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// Kind names a violation, as in the keys of Violations.
type Kind string

// The kinds of violation. docs/development/history.md defines them.
const (
	LostWrite           Kind = "lost_write"
	StaleRead           Kind = "stale_read"
	DuplicateCompletion Kind = "duplicate_completion"
	MissingCompletion   Kind = "missing_completion"
	StaleWriteAccepted  Kind = "stale_write_accepted"
	DualRun             Kind = "dual_run"
	MemoryMismatch      Kind = "memory_mismatch"
)

// Kinds lists every Kind in the order of the report.
var Kinds = []Kind{LostWrite, StaleRead, DuplicateCompletion, MissingCompletion, StaleWriteAccepted, DualRun, MemoryMismatch}

// maxExampleCount bounds the examples of each kind, and the lost guests and
// damaged files that WriteText lists.
const maxExampleCount = 5

// Violations counts the violations of each kind. In a Report it has every key.
type Violations map[Kind]uint64

// GetTotal returns the number of violations of all kinds.
func (v Violations) GetTotal() (total uint64) {
	for _, count := range v {
		total += count
	}
	return total
}

// Example describes one violation.
type Example struct {
	Kind Kind `json:"kind"`
	// Text names the VM, disk, block and requests.
	Text string `json:"text"`
}

// LostGuest is a boot that ended without finishing. It is not a violation by
// itself: only the caller knows whether it powered the host off.
type LostGuest struct {
	VMID   uint64 `json:"vm_id,string"`
	VMName string `json:"vm"`
	// Host and GrantNumber are those of the boot's last incarnation, and Time is
	// that of its last record, by that host's wall clock.
	Host        string    `json:"host"`
	GrantNumber uint32    `json:"grant_number"`
	Time        time.Time `json:"time"`
	// WasPaused is true if the guest ended inside a pause.
	WasPaused bool `json:"was_paused"`
	// WasRestarted is true if the VM has a later boot.
	WasRestarted bool   `json:"was_restarted"`
	PendingCount uint64 `json:"pending_requests"`
}

// Report is the verdict on a history.
type Report struct {
	Violations Violations `json:"violations"`
	Examples   []Example  `json:"examples"`
	// Damage describes each corrupt, truncated or missing file. The check of the
	// affected VM ends there, so a history with damage proves nothing.
	Damage []string `json:"damage"`

	GuestIOErrorCount      uint64      `json:"guest_io_errors"`
	RejectedWriteCount     uint64      `json:"stale_writes_rejected"`
	LostGuests             []LostGuest `json:"lost_guests"`
	LostRequestCount       uint64      `json:"requests_lost_with_guest"`
	UnreadBlockCount       uint64      `json:"blocks_not_read_back"`
	OverlappingBootCount   uint64      `json:"overlapping_boots"`
	VMCount                uint64      `json:"vms"`
	IncarnationCount       uint64      `json:"incarnations"`
	RequestCount           uint64      `json:"requests"`
	ReadBlockCount         uint64      `json:"blocks_read"`
	ReplicaWriteCount      uint64      `json:"replica_writes"`
	ReplicaFenceRaiseCount uint64      `json:"replica_fence_raises"`

	// VotersByDisk has the segments of each disk id, from the replicas' records.
	VotersByDisk map[uint64][]SegmentVoters `json:"-"`
}

func newReport() *Report {
	report := &Report{Violations: Violations{}, Examples: []Example{}, Damage: []string{}, LostGuests: []LostGuest{}}
	for _, kind := range Kinds {
		report.Violations[kind] = 0
	}
	return report
}

// IsClean reports whether the history is undamaged and has no violation.
func (r *Report) IsClean() bool { return r.Violations.GetTotal() == 0 && len(r.Damage) == 0 }

func (r *Report) addViolation(kind Kind, format string, arguments ...any) {
	r.Violations[kind]++
	if r.Violations[kind] <= maxExampleCount {
		r.Examples = append(r.Examples, Example{Kind: kind, Text: fmt.Sprintf(format, arguments...)})
	}
}

func (r *Report) addDamage(err error) {
	if err != nil {
		r.Damage = append(r.Damage, err.Error())
	}
}

func (r *Report) merge(other *Report) {
	for _, kind := range Kinds {
		exampleCount := r.Violations[kind]
		for _, example := range other.Examples {
			if example.Kind == kind && exampleCount < maxExampleCount {
				r.Examples = append(r.Examples, example)
				exampleCount++
			}
		}
		r.Violations[kind] += other.Violations[kind]
	}
	r.Damage = append(r.Damage, other.Damage...)
	r.LostGuests = append(r.LostGuests, other.LostGuests...)
	r.GuestIOErrorCount += other.GuestIOErrorCount
	r.RejectedWriteCount += other.RejectedWriteCount
	r.LostRequestCount += other.LostRequestCount
	r.UnreadBlockCount += other.UnreadBlockCount
	r.OverlappingBootCount += other.OverlappingBootCount
	r.IncarnationCount += other.IncarnationCount
	r.RequestCount += other.RequestCount
	r.ReadBlockCount += other.ReadBlockCount
	r.ReplicaWriteCount += other.ReplicaWriteCount
	r.ReplicaFenceRaiseCount += other.ReplicaFenceRaiseCount
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	addCount := func(name string, count uint64) { fmt.Fprintf(&text, "%-26s %d\n", name, count) }
	fmt.Fprintf(&text, "Checked %d requests of %d VMs in %d incarnations, and %d replica writes.\n\n",
		r.RequestCount, r.VMCount, r.IncarnationCount, r.ReplicaWriteCount)
	for _, kind := range Kinds {
		addCount(string(kind), r.Violations[kind])
		for _, example := range r.Examples {
			if example.Kind == kind {
				fmt.Fprintf(&text, "  %s\n", example.Text)
			}
		}
	}
	text.WriteString("\n")
	addCount("guest_io_errors", r.GuestIOErrorCount)
	addCount("stale_writes_rejected", r.RejectedWriteCount)
	addCount("guests_lost", uint64(len(r.LostGuests)))
	for _, guest := range r.LostGuests[:min(len(r.LostGuests), maxExampleCount)] {
		fmt.Fprintf(&text, "  VM %q on %q, grant %d, with %d pending requests\n", guest.VMName, guest.Host, guest.GrantNumber, guest.PendingCount)
	}
	addCount("requests_lost_with_guest", r.LostRequestCount)
	addCount("overlapping_boots", r.OverlappingBootCount)
	addCount("blocks_not_read_back", r.UnreadBlockCount)
	addCount("damaged_files", uint64(len(r.Damage)))
	for _, damage := range r.Damage[:min(len(r.Damage), maxExampleCount)] {
		fmt.Fprintf(&text, "  %q\n", damage)
	}
	switch total := r.Violations.GetTotal(); {
	case total > 0:
		fmt.Fprintf(&text, "\nFAILED: the number of violations is %d.\n", total)
	case len(r.Damage) > 0:
		text.WriteString("\nFAILED: the history is damaged, and was checked only in part.\n")
	default:
		text.WriteString("\nOK: no violation.\n")
	}
	_, err := io.WriteString(output, text.String())
	return err
}
