package bench

import (
	"drainless/internal/platform/stats"
	"drainless/internal/testing/bench/realguest"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/history/metrics"
)

const (
	// ReportVersion changes when a key of the report is removed or changes its meaning.
	ReportVersion = 1
	// LostGuest counts the guests whose loss no power_off explains.
	LostGuest check.Kind = "lost_guest"
)

// Report is the result of a run. docs/development/benchmark.md describes the main keys.
type Report struct {
	Version        int      `json:"version"`
	Scenario       string   `json:"scenario"`
	Seed           uint64   `json:"seed"`
	Handoff        string   `json:"handoff"`
	IsControl      bool     `json:"control"`
	IsValid        bool     `json:"valid"`
	InvalidReasons []string `json:"invalid_reasons"`
	Warnings       []string `json:"warnings"`

	Violations               check.Violations         `json:"violations"`
	ViolationExamples        []check.Example          `json:"violation_examples"`
	CheckedRequestCount      uint64                   `json:"requests_checked"`
	CheckedReplicaWriteCount uint64                   `json:"replica_writes_checked"`
	GuestIOErrorCount        uint64                   `json:"guest_io_errors"`
	RejectedWriteCount       uint64                   `json:"stale_writes_rejected"`
	LostGuestCount           int                      `json:"guests_lost"`
	LostRequestCount         uint64                   `json:"requests_lost_with_guest"`
	Hosts                    HostCounts               `json:"hosts"`
	Handoffs                 HandoffCounts            `json:"handoffs"`
	MeasuredSeconds          float64                  `json:"duration_s"`
	metrics.Figures                                   // The figures of all VMs.
	ClientFigures                                     // The figures of all real guests.
	Groups                   map[string]*GroupFigures `json:"groups"`
	PausePhases              PausePhases              `json:"pause_phases_ms"`
	TimeToHold               stats.Distribution       `json:"time_to_hold_ms"`
	Throttling               Throttling               `json:"throttling"`
	PrecopyRounds            stats.Distribution       `json:"precopy_rounds"`
	PauseSentBytes           stats.Distribution       `json:"pause_sent_bytes"`
	RoundTrip                stats.Distribution       `json:"host_round_trip_ms"`
	PauseStartSpread         float64                  `json:"pause_start_spread_ms"`
	PauseStartSpreadP995     float64                  `json:"pause_start_spread_p995_ms"`
	LongestPauseAfterHeal    float64                  `json:"paused_after_heal_max_ms"`
	IOPSBefore               float64                  `json:"iops_before"`
	// IOPSRecovery is nil if no guest resumed or the IOPS did not recover.
	IOPSRecovery *float64 `json:"iops_recovery_ms"`

	// StartUnixSeconds is the origin of the times in the logs, and zero if the run failed before its wave.
	StartUnixSeconds float64           `json:"start_unix_s"`
	AttemptLog       []AttemptLogEntry `json:"attempt_log"`

	AreExemptionsKnown bool              `json:"exemptions_known"`
	Faults             []FaultSummary    `json:"faults"`
	FaultLog           []FaultLogEntry   `json:"fault_log"`
	FailureReasons     map[string]int    `json:"failed_attempt_reasons"`
	UnexpectedExits    map[string]uint32 `json:"unexpected_exits"`
	ConfirmationCount  uint32            `json:"record_confirmations"`

	CPUSeconds      map[string]float64 `json:"cpu_seconds"`
	Resources       []ResourceSample   `json:"resources"`
	StoreFileSystem string             `json:"store_file_system"`
	StoreCPUCount   int                `json:"store_cpus"`
	RealProcesses   NodeCounts         `json:"real_processes"`
	SimulatedNodes  NodeCounts         `json:"simulated_nodes"`
	Hardware        []MachineSummary   `json:"hardware"`
	// LogDirectory is empty unless the node logs were kept.
	LogDirectory string `json:"log_directory"`

	timeline timeline
}

// HasPassed reports whether the run is valid and has no violation.
func (report *Report) HasPassed() bool { return report.IsValid && report.Violations.GetTotal() == 0 }

// ClientFigures is what the clients of real guests have observed.
type ClientFigures = realguest.Figures

// GroupFigures are the figures of one VM group.
type GroupFigures struct {
	metrics.Figures
	ClientFigures
}

// HostCounts counts evacuations, so a host counts once for each round that takes it.
type HostCounts struct {
	Requested int `json:"requested"`
	Emptied   int `json:"emptied"`
}

// HandoffCounts counts attempts. InDoubt and Exempt overlap the outcomes.
type HandoffCounts struct {
	Attempted                int     `json:"attempted"`
	Completed                int     `json:"completed"`
	RolledBack               int     `json:"rolled_back"`
	Refused                  int     `json:"refused"`
	Cancelled                int     `json:"cancelled"`
	Abandoned                int     `json:"abandoned"`
	InDoubt                  int     `json:"in_doubt"`
	Exempt                   int     `json:"exempt"`
	PeakOpen                 int     `json:"peak_open"`
	PeakPaused               int     `json:"peak_paused"`
	PerMinute                float64 `json:"per_minute"`
	BytesSent                uint64  `json:"bytes_sent"`
	CarriedRequestCount      uint64  `json:"requests_carried"`
	ForwardedCompletionCount uint64  `json:"completions_forwarded"`
	ForwardedFrameCount      uint64  `json:"frames_forwarded"`
	DroppedFrameCount        uint64  `json:"frames_dropped"`
	// MaxSentRatio is the most bytes that one attempt sent, over its VM's memory.
	MaxSentRatio float64 `json:"max_sent_ratio"`
}

// PausePhases splits the pauses of the completed, non-exempt attempts, as their sources timed them.
type PausePhases struct {
	Stop     stats.Distribution `json:"stop"`
	Transfer stats.Distribution `json:"transfer"`
	Load     stats.Distribution `json:"load"`
	Commit   stats.Distribution `json:"commit"`
	Total    stats.Distribution `json:"total"`
}

// Throttling describes the attempts that slowed their guest's vCPUs.
type Throttling struct {
	AttemptCount int     `json:"attempts"`
	MaxFraction  float64 `json:"max_fraction"`
}

// FaultSummary is one fault of the scenario.
type FaultSummary struct {
	Line        int    `json:"line"`
	Description string `json:"description"`
	FiringCount int    `json:"fired"`
}

// FaultLogEntry is one action of the injector on one node. Times count from the wave's start.
type FaultLogEntry struct {
	Line         int      `json:"line"`
	Action       string   `json:"action"`
	Node         string   `json:"node"`
	Peers        []string `json:"peers,omitempty"`
	StartSeconds float64  `json:"start_s"`
	EndSeconds   float64  `json:"end_s"`
}

// NodeCounts counts nodes by role.
type NodeCounts struct {
	Hosts       int `json:"hosts"`
	StoreNodes  int `json:"store_nodes"`
	Controllers int `json:"controllers"`
	Guests      int `json:"guests"`
}

// MachineSummary describes one machine of the run.
type MachineSummary struct {
	Address         string   `json:"address"`
	CPUModel        string   `json:"cpu_model"`
	CPUCount        uint32   `json:"cpus"`
	MemoryBytes     uint64   `json:"memory_bytes"`
	Kernel          string   `json:"kernel"`
	StoreFileSystem string   `json:"store_file_system"`
	Nodes           []string `json:"nodes"`
	RestartCount    int      `json:"restarts"`
	ClockOffset     float64  `json:"clock_offset_ms"`
	// Settings has the roles of the machine's nodes.
	Settings map[string]cluster.RoleSettings `json:"settings"`
}
