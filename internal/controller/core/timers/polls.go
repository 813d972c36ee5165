package timers

import "time"

// A PollQueue runs at most MaxPollsPerPeriod polls in each PollPeriod.
const (
	MaxPollsPerPeriod = 128
	PollPeriod        = 20 * time.Millisecond
)

// Poll is the state of one object in a PollQueue. The zero value is not scheduled.
type Poll struct {
	alarm Alarm
	isDue bool
}

// PollQueue runs the retries of objects that wait for a condition which queues nothing. Unlike timers,
// they run late and in FIFO order if there are many, so their work per tick does not grow with the fleet.
type PollQueue struct {
	clock *Clock
	due   []func()
	// runCount is the number of polls of the period that ends at periodEnd.
	runCount  int
	periodEnd time.Time
	// isPaused is set from the end of the quota until PollPeriod after that step.
	isPaused bool
}

// NewPollQueue returns an empty queue.
func NewPollQueue(clock *Clock) *PollQueue { return &PollQueue{clock: clock} }

// Schedule runs callback once, after at least interval. Every call for one poll must pass an equivalent callback.
func (q *PollQueue) Schedule(poll *Poll, interval time.Duration, callback func()) {
	if poll.isDue {
		return
	}
	q.clock.SetAlarm(&poll.alarm, q.clock.Now().Add(interval), func() {
		poll.isDue = true
		q.Append(func() {
			poll.isDue = false
			callback()
		})
	})
}

// Append runs callback once, after the polls that are due. That may be before it returns.
func (q *PollQueue) Append(callback func()) {
	q.due = append(q.due, callback)
	q.runDuePolls()
}

// IsScheduled reports whether the callback of poll has yet to run.
func (q *PollQueue) IsScheduled(poll *Poll) bool {
	return poll.isDue || !q.clock.IsDeadlineReached(poll.alarm.deadline)
}

func (q *PollQueue) runDuePolls() {
	if q.runCount < MaxPollsPerPeriod && q.clock.IsDeadlineReached(q.periodEnd) {
		q.runCount, q.periodEnd = 0, q.clock.Now().Add(PollPeriod)
	}
	for ; len(q.due) > 0 && q.runCount < MaxPollsPerPeriod; q.runCount++ {
		run := q.due[0]
		q.due[0], q.due = nil, q.due[1:]
		run()
	}
	if q.runCount == MaxPollsPerPeriod && !q.isPaused {
		q.isPaused = true
		q.clock.Schedule(q.clock.Now().Add(time.Nanosecond), q.startPause)
	}
}

// startPause runs in the step after the one that has used the quota. If the pause began with the
// polls, it could end before them, and then each waiting input would have to run the next ones.
func (q *PollQueue) startPause() {
	q.clock.Schedule(q.clock.Now().Add(PollPeriod), func() {
		q.runCount, q.isPaused = 0, false
		q.runDuePolls()
	})
}
