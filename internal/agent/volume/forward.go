package volume

import (
	"context"

	"drainless/internal/agent/task"
	"drainless/internal/handoff"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/wire"
)

// Forwarder has the outcomes of the requests that one pause has carried.
type Forwarder struct {
	scheduler task.Scheduler
	// listeners is by disk index. An element is nil if its disk has no further outcome.
	listeners []*client.Listener
	ready     chan struct{}
}

// NewForwarder is called between Suspend and ExportState. It does no work per request.
func (s *Set) NewForwarder() *Forwarder {
	f := &Forwarder{scheduler: s.config.Scheduler, ready: make(chan struct{}, 1)}
	for _, v := range s.listVolumes() {
		f.listeners = append(f.listeners, v.attachment.Listen(func() { task.SendSignal(f.ready) }))
	}
	return f
}

// Run is work for a VM that has left for good. It sends the outcomes as they arrive, from
// the disks in turn, and returns after the last one, when ctx ends, or when send fails.
func (f *Forwarder) Run(ctx context.Context, send func(*handoff.Completions) error) error {
	for _, listener := range f.listeners {
		if listener != nil {
			listener.ResignOwnership()
		}
	}
	for ctx.Err() == nil {
		isListening, hasSent := false, false
		for index, listener := range f.listeners {
			if listener == nil {
				continue
			}
			outcomes, isFinal := listener.TakeOutcomes()
			if isFinal {
				f.listeners[index] = nil
			}
			if len(outcomes) > 0 {
				if err := send(encodeOutcomes(index, outcomes)); err != nil {
					return err
				}
			}
			isListening, hasSent = isListening || !isFinal, hasSent || len(outcomes) > 0
		}
		if !isListening {
			return nil
		}
		if !hasSent {
			f.scheduler.WaitForSignal(ctx, f.ready, task.NoTimeout)
		}
	}
	return ctx.Err()
}

// AcceptCompletions takes what the source's Forwarder has sent. It may complete requests.
func (s *Set) AcceptCompletions(completions *handoff.Completions) {
	if index := int(completions.DiskIndex); index < len(s.listVolumes()) {
		s.listVolumes()[index].attachment.AcceptOutcomes(decodeOutcomes(completions))
	}
}

func (s *Set) countForwarded() (forwardedCount uint64) {
	for _, v := range s.listVolumes() {
		forwardedCount += v.attachment.GetForwardedCount()
	}
	return forwardedCount
}

func encodeOutcomes(diskIndex int, outcomes []client.Outcome) *handoff.Completions {
	completions := &handoff.Completions{DiskIndex: uint32(diskIndex)}
	for _, o := range outcomes {
		completion := &handoff.Completion{
			Epoch: uint64(o.Epoch), Counter: o.Counter, Operation: uint32(o.Operation), FirstBlock: o.FirstBlock, BlockCount: o.BlockCount, Data: o.Data,
		}
		for _, v := range o.Votes {
			completion.Votes = append(completion.Votes, &handoff.Vote{
				SegmentIndex: v.SegmentIndex, ConfigurationVersion: v.ConfigVersion,
				Incarnation: v.Position.Incarnation, Boot: v.Position.Boot, LogPosition: v.Position.Log, Tag: v.Tag,
			})
		}
		completions.Completions = append(completions.Completions, completion)
	}
	return completions
}

func decodeOutcomes(completions *handoff.Completions) (outcomes []client.Outcome) {
	for _, c := range completions.Completions {
		outcome := client.Outcome{Data: c.Data, OutcomeName: client.OutcomeName{
			Epoch: vdisk.Epoch(c.Epoch), Counter: c.Counter, Operation: vdisk.Operation(c.Operation), FirstBlock: c.FirstBlock, BlockCount: c.BlockCount,
		}}
		for _, v := range c.Votes {
			outcome.Votes = append(outcome.Votes, client.Vote{
				SegmentIndex: v.SegmentIndex, ConfigVersion: v.ConfigurationVersion,
				Position: wire.Position{Incarnation: v.Incarnation, Boot: v.Boot, Log: v.LogPosition}, Tag: v.Tag,
			})
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}
