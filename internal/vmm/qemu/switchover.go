package qemu

import "context"

// statusPreSwitchover lasts from QEMU's stop of the guest until the command migrate-continue.
// It precedes Instance.Pause, so a cancellation in it may resume the guest.
const statusPreSwitchover = "pre-switchover"

// waitsBeforeSwitchover reports whether migrations have statusPreSwitchover. From 9.0 on, QEMU
// aborts if it is to resume a suspended guest after a completed migration. Earlier versions wake
// that guest, and the wait would only make them abort sooner for a late request to suspend.
func (i *instance) waitsBeforeSwitchover() bool { return i.version.isAtLeast(9, 0) }

// permitSwitchover ends statusPreSwitchover, unless the guest has suspended. The relay must
// run meanwhile, because QEMU can write its last state before its reply.
func (o *outgoing) permitSwitchover(ctx context.Context) error {
	i := o.instance
	if !i.waitsBeforeSwitchover() {
		return nil
	}
	status, err := i.waitForMigration(ctx, func(status string, _ uint64) bool { return status == statusPreSwitchover })
	if err != nil || isFinalStatus(status) {
		return err
	}
	if err := o.protectWrites(ctx); err != nil {
		return err
	}
	// This second command follows the guest's last requests, as in flushGuestRequests.
	if _, err := i.getRunState(ctx); err != nil {
		return err
	} else if i.hasSuspended.Load() {
		return errGuestSuspended
	}
	return i.qmp.execute(ctx, "migrate-continue", object{"state": statusPreSwitchover}, nil)
}

// protectWrites keeps QEMU's writes from failing if the agent dies. The guest must be stopped.
func (o *outgoing) protectWrites(ctx context.Context) error {
	if c := o.pageCopy.Load(); c != nil {
		_, _ = c.holder.Load().Write([]byte{0}) // startMultifd says why an error is ignored.
		_, err := o.instance.getRunState(ctx)   // It is the first of permitSwitchover's two commands.
		return err
	}
	// QEMU gets a reader of its own. See outgoing.stream.
	reader, err := openStream(o.instance.directory)
	if err != nil {
		return err
	}
	defer reader.Close()
	return o.instance.passStream(ctx, reader)
}

// startSwitchover runs permitSwitchover in the background. Its error ends the relay. wait returns
// once QEMU saves the guest, or the relay has ended.
func (o *outgoing) startSwitchover(ctx context.Context) (wait func() error) {
	permitted := make(chan struct{})
	go func() {
		if err := o.permitSwitchover(ctx); err != nil && !o.instance.isSuspendAbort(err) {
			o.cancelRelay(err)
		} else {
			close(permitted)
		}
	}()
	return func() error {
		select {
		case <-permitted:
			return nil
		case <-o.relayed:
			return o.relayErr
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
