package main

import (
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"time"

	"drainless/internal/testing/bench"
)

// The modes of a pass. The first two are values of --handoff.
const (
	modeDefault = "drainless"
	modeDrain   = "drain"
	modeControl = "control"
)

const resultHeader = "mode,depth,latency_ms,block_kib,passed,handoffs,throttled,carried_p50,pause_p50_ms,pause_p99_ms,pause_max_ms,io_stall_p99_ms,request_p50_ms,iops"

// result is one run of one cell, and one line of the results file.
type result struct {
	cell
	mode                                   string
	hasPassed                              bool
	handoffCount, throttledCount           int
	carriedP50                             float64
	pauseP50, pauseP99, pauseMax, stallP99 float64
	requestP50, iops                       float64
}

func newResult(c cell, mode string, report *bench.Report) result {
	return result{
		cell: c, mode: mode, hasPassed: report.HasPassed() && report.GuestIOErrorCount == 0,
		handoffCount: report.Handoffs.Completed, throttledCount: report.Throttling.AttemptCount, carriedP50: report.CarriedRequests.P50,
		pauseP50: report.Pause.P50, pauseP99: report.Pause.P99, pauseMax: report.Pause.Max, stallP99: report.IOStall.P99,
		requestP50: report.RequestLatency.P50, iops: report.IOPS,
	}
}

func (r result) formatLine() string {
	return fmt.Sprintf("%s,%d,%d,%d,%t,%d,%d,%.0f,%.4g,%.4g,%.4g,%.4g,%.4g,%.0f",
		r.mode, r.depth, r.latency.Milliseconds(), r.blockKiB, r.hasPassed, r.handoffCount, r.throttledCount, r.carriedP50,
		r.pauseP50, r.pauseP99, r.pauseMax, r.stallP99, r.requestP50, r.iops)
}

func parseResults(input io.Reader) (results []result, err error) {
	reader := csv.NewReader(input)
	reader.FieldsPerRecord = strings.Count(resultHeader, ",") + 1
	records, err := reader.ReadAll()
	if err != nil {
		return nil, err
	}
	if len(records) == 0 || strings.Join(records[0], ",") != resultHeader {
		return nil, fmt.Errorf("line 1 is not the header %q", resultHeader)
	}
	for index, record := range records[1:] {
		var r result
		var latencyMs int64
		if _, err := fmt.Sscanln(strings.Join(record, " "), &r.mode, &r.depth, &latencyMs, &r.blockKiB, &r.hasPassed, &r.handoffCount, &r.throttledCount,
			&r.carriedP50, &r.pauseP50, &r.pauseP99, &r.pauseMax, &r.stallP99, &r.requestP50, &r.iops); err != nil {
			return nil, fmt.Errorf("line %d: %w", index+2, err)
		}
		r.latency = time.Duration(latencyMs) * time.Millisecond
		results = append(results, r)
	}
	return results, nil
}
