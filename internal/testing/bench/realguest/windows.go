package realguest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/stats"
)

const (
	slowestWindowCount = 10
	replyBucketCount   = 10
	replyBucketTime    = 25 * time.Millisecond
)

// Span is a part of a window, in milliseconds from the window's start.
type Span struct {
	Offset   float64 `json:"offset_ms"`
	Duration float64 `json:"duration_ms"`
}

// NewSpan returns the Span that begins offset after its window.
func NewSpan(offset, duration time.Duration) Span {
	return Span{stats.ToMilliseconds(offset), stats.ToMilliseconds(duration)}
}

func (span Span) String() string { return fmt.Sprintf("%.0f@%.0f", span.Duration, span.Offset) }

// WindowDetail tells a long pause, a lost frame and a slow guest apart.
type WindowDetail struct {
	VMName string `json:"vm"`
	// Index counts the windows of the VM.
	Index          int  `json:"index"`
	LongestRequest Span `json:"longest_request"`
	GuestGap       Span `json:"guest_gap"`
	Pause          Span `json:"pause"`
	// ReplyCounts has the replies on all connections per replyBucketTime, from the start of LongestRequest.
	ReplyCounts [replyBucketCount]int `json:"replies_per_25ms"`
}

func (detail WindowDetail) String() string {
	return fmt.Sprintf("request %s pause %s gap %s replies %v", detail.LongestRequest, detail.Pause, detail.GuestGap, detail.ReplyCounts)
}

func findLongest(samples []sample) sample {
	return slices.MaxFunc(samples, func(left, right sample) int { return cmp.Compare(left.duration, right.duration) })
}

// describeWindow needs at least one request.
func describeWindow(index int, window Interval, gaps, requests []sample) WindowDetail {
	toSpan := func(s sample) Span { return NewSpan(time.Duration(s.startUnixNs-window.Start.UnixNano()), s.duration) }
	longest := findLongest(requests)
	detail := WindowDetail{Index: index, LongestRequest: toSpan(longest)}
	if len(gaps) > 0 {
		detail.GuestGap = toSpan(findLongest(gaps))
	}
	for _, request := range requests {
		delay := time.Duration(request.startUnixNs-longest.startUnixNs) + request.duration
		if delay >= 0 && delay < replyBucketCount*replyBucketTime {
			detail.ReplyCounts[delay/replyBucketTime]++
		}
	}
	return detail
}

// selectSlowest sorts details, and returns those with the longest requests.
func selectSlowest(details []WindowDetail) []WindowDetail {
	slices.SortStableFunc(details, func(left, right WindowDetail) int {
		return cmp.Compare(right.LongestRequest.Duration, left.LongestRequest.Duration)
	})
	return details[:min(len(details), slowestWindowCount)]
}
