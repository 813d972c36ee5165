package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

const (
	maxRunningNoticeCount = 1024
	// noticeOutputTimeout bounds the wait for a process that a hook has left behind with its output.
	noticeOutputTimeout = time.Second
)

// runningNotices has those whose hooks run, by id. A pause or a failover withdraws a
// notice while its hook runs, and then only this set keeps the budget of its group.
type runningNotices map[uint64]*apiv1.WaveNotice

// addWithinBudget adds notice unless its VM has a running hook, or its group has maxPerGroup.
func (r runningNotices) addWithinBudget(notice *apiv1.WaveNotice, maxPerGroup uint32) (isAdded bool) {
	var peerCount uint32
	for _, other := range r {
		if other.VmName == notice.VmName {
			return false
		}
		if other.Group != "" && other.Group == notice.Group {
			peerCount++
		}
	}
	if isAdded = peerCount < maxPerGroup; isAdded {
		r[notice.Id] = notice
	}
	return isAdded
}

// runNoticeHooks runs program for each notice of wave, until ctx ends or a call fails. It then kills the running ones.
func runNoticeHooks(ctx context.Context, command *cobra.Command, client *apiclient.Client, wave *apiv1.Wave, program string) error {
	var hooks sync.WaitGroup
	defer hooks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finishedIDs := make(chan uint64, maxRunningNoticeCount)
	request := &apiv1.ExchangeWaveNoticesRequest{Id: wave.Id}
	running := runningNotices{}
	ticker := time.NewTicker(claimInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case id := <-finishedIDs:
			request.RunningIds = slices.DeleteFunc(request.RunningIds, func(other uint64) bool { return other == id })
			delete(running, id)
			request.FinishedIds = append(request.FinishedIds, id)
		case <-ticker.C:
			request.MaxCount = uint32(maxRunningNoticeCount - len(request.RunningIds))
			response, err := callThroughOutage(ctx, command, client.ExchangeWaveNotices, request)
			if ctx.Err() == nil && err != nil {
				return fmt.Errorf("the notices have stopped: %w", err)
			}
			request.FinishedIds = nil
			for _, notice := range response.GetNotices() {
				if !running.addWithinBudget(notice, wave.Policy.MaxPerGroup) {
					continue // A later response repeats it.
				}
				request.RunningIds = append(request.RunningIds, notice.Id)
				hooks.Go(func() {
					runNoticeHook(ctx, command, wave, program, notice)
					finishedIDs <- notice.Id
				})
			}
		}
	}
}

func runNoticeHook(ctx context.Context, command *cobra.Command, wave *apiv1.Wave, program string, notice *apiv1.WaveNotice) {
	timeout := time.Duration(wave.Policy.NoticeTimeoutNs)
	hookContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hook := exec.CommandContext(hookContext, program, notice.VmName)
	hook.Env = append(os.Environ(), "DRAINLESS_VM="+notice.VmName, "DRAINLESS_HOST="+notice.Host, "DRAINLESS_GROUP="+notice.Group, "DRAINLESS_WAVE="+formatID(wave.Id))
	hook.SysProcAttr, hook.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, noticeOutputTimeout
	hook.Cancel = func() error { return syscall.Kill(-hook.Process.Pid, syscall.SIGKILL) }
	output, err := hook.CombinedOutput()
	for line := range strings.Lines(string(output)) {
		PrintProgress(command, "%s: %s", notice.VmName, strings.TrimSuffix(line, "\n"))
	}
	switch {
	case err == nil || ctx.Err() != nil:
	case hookContext.Err() != nil:
		PrintProgress(command, "%s: its notice hook was killed after %s, and the VM moves anyway", notice.VmName, timeout)
	default:
		PrintProgress(command, "%s: its notice hook ended with %q, and the VM moves anyway", notice.VmName, err.Error())
	}
}
