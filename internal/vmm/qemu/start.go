package qemu

import (
	"cmp"
	"context"
	"sync"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/hugepage"
	"drainless/internal/vmm"
)

const (
	// unlimitedBandwidth keeps QEMU's rate limiter, which sleeps for up to 100 ms,
	// out of the pause. The agent has its own.
	unlimitedBandwidth = 1 << 40
	// A guest gets one multifd channel for this much memory, unless that makes only one.
	memoryBytesPerChannel = 512 << 20
	// These exceed the zero pages that fit in the buffers of the main stream and of one channel.
	mainStreamLeadBytes = 256 << 20
	channelLeadBytes    = 192 << 20
	// These exceed what QEMU sends in its initial downtime-limit.
	maxThresholdBytes        = 16 << 20
	maxMultifdThresholdBytes = 32 << 20
)

func selectChannelCount(memoryBytes uint64) int {
	if memoryBytes < 2*memoryBytesPerChannel {
		return 0
	}
	return min(int(memoryBytes/memoryBytesPerChannel), max(2, vmm.GetChannelLimit()))
}

// startMigration is part of the first round, because QEMU may pause the guest at
// any time afterwards.
func (o *outgoing) startMigration(ctx context.Context) (err error) {
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	defer func() {
		if err != nil {
			o.cancel(err)
		}
	}()
	i := o.instance
	if err := cmp.Or(context.Cause(o.ctx), i.collectConsole(ctx), o.sendConsole(), removeStreamFiles(i.directory)); err != nil {
		return err
	}
	// Only an agent that may trace QEMU can take over the sockets of one that has crashed.
	o.canTrace = canTrace(i.threads.pid)
	var channels []vmm.Channel
	if count := selectChannelCount(i.spec.MemoryBytes); count > 0 && o.canTrace {
		if channels, err = o.link.OpenChannels(count); err != nil {
			return err
		}
	}
	pages, err := o.createPageTracker(ctx, len(channels))
	if err != nil {
		return err
	}
	o.rewriter = &streamRewriter{pages: pages, send: o.sendStream}
	if len(channels) > 0 {
		o.downtimeLimit = initialMultifdDowntimeLimit
	}
	parameters := getAutoConvergeParameters(1)
	parameters["downtime-limit"], parameters["max-bandwidth"] = o.downtimeLimit.Milliseconds(), unlimitedBandwidth
	parameters["multifd-channels"] = max(1, len(channels))
	if err := cmp.Or(i.setCapabilities(ctx, len(channels) > 0, !o.canTrace), i.setParameters(ctx, parameters)); err != nil {
		return err
	}
	if len(channels) == 0 {
		// An abandoned getfd would leave QEMU with a descriptor that nothing closes.
		return o.streams.migrateToFIFO(context.WithoutCancel(ctx), i)
	}
	return o.startMultifd(ctx, channels)
}

func (o *outgoing) startMultifd(ctx context.Context, channels []vmm.Channel) error {
	// Before 9.0, one thread searches all memory for zero pages.
	if err := o.instance.setParameters(ctx, object{"zero-page-detection": "multifd"}); err != nil && !isRefusal(err) {
		return err
	}
	if err := o.streams.migrateToSockets(ctx, o.instance, len(channels)); err != nil {
		return err
	}
	relay := newMultifdRelay(o.ctx, o.rewriter.pages, channels, o.paused, func(frame []byte) error { return o.sendChunk(chunkPages, frame) })
	o.rewriter.multifd = relay
	for index, source := range o.streams.streams[1:] {
		o.startWorker(func() error { return relay.senders[index].run(source) })
	}
	return nil
}

func (o *outgoing) createPageTracker(ctx context.Context, channelCount int) (*pageTracker, error) {
	i := o.instance
	memoryBytes := i.spec.MemoryBytes + i.machine.MemoryPaddingBytes
	pages := newPageTracker(memoryBytes)
	// QEMU must not finish its first round, and so be able to pause, while the destination allocates.
	pages.waitForDestination = sync.OnceValue(o.waitForAllocation)
	if pages.gateIndex = pages.getTailIndex(mainStreamLeadBytes + channelCount*channelLeadBytes); pages.gateIndex == 0 {
		if err := pages.waitForDestination(); err != nil {
			return nil, err
		}
	}
	if i.spec.GetQemu().GetAccelerator() != apiv1.Accelerator_ACCELERATOR_TCG {
		return pages, nil
	}
	var running struct{ QEMU struct{ Major int } }
	if err := i.qmp.execute(ctx, "query-version", nil, &running); err != nil {
		return nil, err
	}
	o.resetsTLBs = running.QEMU.Major >= 9 && i.machine.MemoryPaddingBytes == 0
	memory, err := mapRunningMemory(readPID(i.directory), memoryBytes)
	if err != nil {
		return nil, err
	}
	thresholdBytes := maxThresholdBytes
	if channelCount > 0 {
		thresholdBytes = maxMultifdThresholdBytes
	}
	pages.verifier = newPageVerifier(memory, pages.getTailIndex(thresholdBytes))
	// Most pages are then verified during QEMU's last sync, and not after it.
	o.startWorker(func() error {
		if <-o.precopyCtx.Done(); o.isPaused() {
			pages.verifier.verifyAllPages()
		}
		return nil
	})
	return pages, nil
}

// unmapMemory follows the last call of a method that sends.
func (o *outgoing) unmapMemory() {
	<-o.ctx.Done()
	<-o.relayed
	if o.workers.Wait(); o.rewriter != nil && o.rewriter.pages.verifier != nil {
		_ = hugepage.Unmap(o.rewriter.pages.verifier.memory) // The mapping is valid.
	}
}

// waitForAllocation returns once the destination has allocated the guest's memory.
func (o *outgoing) waitForAllocation() error {
	for {
		report, err := o.link.WaitForChunkAck()
		if err != nil || len(report) == 0 {
			return err
		}
		if err := clock.Sleep(o.ctx, pollInterval); err != nil {
			return err
		}
	}
}
