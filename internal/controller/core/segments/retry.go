package segments

import "time"

// Blocked groups are reconciled again in batches.
const (
	retryInterval = 100 * time.Millisecond
	// sharedBatchSize is below what splitsPerSecond allows in retryInterval, so that groups without a target starve none.
	unsharedBatchSize, sharedBatchSize = 256, 64
)

// retryQueue has groups that wait for something that does not queue them, such as free space.
type retryQueue struct{ groups []*group }

// retryGroupLater keeps the shared groups apart, since a rebuild would otherwise wait behind every segment after a power cut.
func (m *Manager) retryGroupLater(g *group) {
	if g.isBlocked {
		return
	}
	g.isBlocked = true
	queue, batchSize := &m.unsharedRetries, unsharedBatchSize
	if g.isShared() {
		queue, batchSize = &m.sharedRetries, sharedBatchSize
	}
	if queue.groups = append(queue.groups, g); len(queue.groups) == 1 {
		m.scheduleRetries(queue, batchSize)
	}
}

func (m *Manager) scheduleRetries(queue *retryQueue, batchSize int) {
	m.scheduleAfter(retryInterval, func() {
		retriedCount := min(len(queue.groups), batchSize)
		for _, g := range queue.groups[:retriedCount] {
			g.isBlocked = false
			m.queueGroup(g)
		}
		clear(queue.groups[:retriedCount])
		if queue.groups = queue.groups[retriedCount:]; len(queue.groups) > 0 {
			m.scheduleRetries(queue, batchSize)
		}
	})
}
