package coretest

const repeatedByHosts = "progress or a statistic, which the hosts of an open attempt report to each leader, and the attempt's end writes"

// reportedFields may change without a write. Each value is the reason.
var reportedFields = map[string]string{
	"Attempt.resume_delay_ns":                      repeatedByHosts,
	"Attempt.migration.forwarded_completion_count": repeatedByHosts,
	"Attempt.migration.hold_ns":                    repeatedByHosts,
	"Attempt.migration.phase":                      repeatedByHosts,
	"Attempt.migration.sent_bytes":                 repeatedByHosts,
	"Attempt.migration.barrier_unix_ns":            "a new leader releases the barrier again",
	"Store.position.log_position":                  "each heartbeat raises it; it is written at an interval, and before a decision depends on it",
	"Wave.drain.peak_open_count":                   "a statistic, which the end of each attempt writes",
}
