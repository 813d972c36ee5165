package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newWaveCommand() *cobra.Command {
	return NewGroupCommand("wave", "Drain, patch and return many hosts",
		newWavePlanCommand(), newWaveStartCommand(), newWaveStatusCommand(), newWaveListCommand(), newWaveHostsCommand(),
		newWaveControlCommand("pause", "Start no more hosts, migrations or hooks", apiv1.WaveAction_WAVE_ACTION_PAUSE),
		newWaveResumeCommand(),
		newWaveControlCommand("abort", "End a wave and cancel its migrations; hosts that were reported safe stay cordoned", apiv1.WaveAction_WAVE_ACTION_ABORT),
		newWaveAcknowledgeCommand(), newWaveReportCommand(), newHookRunnerCommand())
}

// newWaveIDCommand is newOperatorCommand for a command whose optional argument is a wave id.
func newWaveIDCommand(name, summary string, id *uint64) (*cobra.Command, func(operatorFunc) *cobra.Command) {
	command, setRun := newOperatorCommand(name+" [ID]", summary)
	command.Long = summary + ".\n\nWithout an ID it applies to the latest wave, unless an earlier one is still open."
	command.Args = cobra.MatchAll(cobra.MaximumNArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
		if len(arguments) > 0 {
			*id, err = parseID(arguments[0], "wave")
		}
		return err
	})
	return command, setRun
}

func newWavePlanCommand() *cobra.Command {
	command, setRun := newOperatorCommand("plan", "Show what a wave would need, and what would block it")
	flags := bindWaveFlags(command)
	patchTime := 10 * time.Minute
	command.Flags().Var((*DurationValue)(&patchTime), "patch-time", "time that one host's patch is assumed to take")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		request, err := flags.buildRequest(command, client)
		if err != nil {
			return err
		}
		plan, err := client.PlanWave(command.Context(), &apiv1.PlanWaveRequest{Wave: request, PatchNs: int64(patchTime)})
		if err != nil {
			return err
		}
		if err = printPlan(command, plan, patchTime); err == nil && plan.BlockerCount > 0 {
			err = fmt.Errorf("no plan found: %d VMs or hosts would block the wave", plan.BlockerCount)
		}
		return err
	})
}

func newWaveStartCommand() *cobra.Command {
	command, setRun := newOperatorCommand("start", "Take hosts through cordon, drain, patch and health check")
	flags := bindWaveFlags(command)
	noWait := bindNoWaitFlag(command.Flags())
	command.MarkFlagsMutuallyExclusive("hook", "no-wait")
	command.MarkFlagsMutuallyExclusive("notice-hook", "no-wait")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		request, err := flags.buildRequest(command, client)
		if err != nil {
			return err
		}
		wave, err := client.StartWave(command.Context(), request)
		if err != nil {
			return err
		}
		const format = "Started wave %s with %d hosts."
		if *noWait {
			return PrintResult(command, wave, format, formatID(wave.Id), wave.Drain.HostCount)
		}
		PrintProgress(command, format, formatID(wave.Id), wave.Drain.HostCount)
		return followWave(command, client, wave, flags.hook)
	})
}

func newWaveStatusCommand() *cobra.Command {
	request := &apiv1.GetWaveRequest{}
	command, setRun := newWaveIDCommand("status", "Show a wave's progress and what blocks it", &request.Id)
	watch := command.Flags().Bool("watch", false, "print the progress until the wave ends or halts")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		wave, err := client.GetWave(command.Context(), request)
		if err != nil {
			return err
		}
		if *watch {
			return followWave(command, client, wave, &hookFlags{})
		}
		return printWave(command, wave)
	})
}

func newWaveListCommand() *cobra.Command {
	_, setRun := newOperatorCommand("list", "List waves")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		response, err := client.ListWaves(command.Context(), &apiv1.ListWavesRequest{})
		if err != nil {
			return err
		}
		return printList(command, response.Waves, []string{"ID", "STATE", "STARTED", "HOSTS", "DONE", "FAILED", "ROLLOUT"}, func(wave *apiv1.Wave) []any {
			return []any{formatID(wave.Id), formatEnum(wave.State), formatUnixTime(wave.Drain.StartUnixNs), wave.Drain.HostCount, wave.DoneCount, wave.FailedCount, wave.Policy.Rollout}
		})
	})
}

func newWaveHostsCommand() *cobra.Command {
	request := &apiv1.ListWaveHostsRequest{Page: &apiv1.Page{Size: apiv1.MaxPageSize}}
	command, setRun := newWaveIDCommand("hosts", "List a wave's hosts and their phases", &request.Id)
	phases := command.Flags().StringSlice("phase", nil, "only hosts in these phases, such as safe or failed")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) (err error) {
		if request.Phases, err = parseEnums[apiv1.WaveHostPhase]("phase", *phases...); err != nil {
			return err
		}
		hosts, err := client.ListAllWaveHosts(command.Context(), request)
		if err != nil {
			return err
		}
		return printList(command, hosts, waveHostHeader, formatWaveHostRow)
	})
}

func newWaveControlCommand(name, summary string, action apiv1.WaveAction) *cobra.Command {
	request := &apiv1.ControlWaveRequest{Action: action}
	_, setRun := newWaveIDCommand(name, summary, &request.Id)
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		wave, err := client.ControlWave(command.Context(), request)
		if err != nil {
			return err
		}
		return printWave(command, wave)
	})
}

func newWaveResumeCommand() *cobra.Command {
	request := &apiv1.ControlWaveRequest{Action: apiv1.WaveAction_WAVE_ACTION_RESUME}
	command, setRun := newWaveIDCommand("resume", "Continue a wave with renewed budgets, and with --hook patch its hosts", &request.Id)
	retryFailed := command.Flags().Bool("retry-failed", false, "queue the failed hosts again")
	hook := bindHookFlags(command.Flags())
	noWait := bindNoWaitFlag(command.Flags())
	command.MarkFlagsMutuallyExclusive("hook", "no-wait")
	command.MarkFlagsMutuallyExclusive("notice-hook", "no-wait")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		if err := hook.validate(); err != nil {
			return err
		}
		if hook.program != "" || hook.noticeProgram != "" {
			wave, err := client.GetWave(command.Context(), &apiv1.GetWaveRequest{Id: request.Id})
			if err != nil {
				return err
			}
			if request.Id = wave.Id; hook.noticeProgram != "" && !wave.Policy.SendsNotices {
				return fmt.Errorf("wave %s was started without --notice-hook, so it sends no notices", formatID(wave.Id))
			}
			if hook.program != "" && !wave.Policy.NeedsAcknowledgement {
				return fmt.Errorf("wave %s was started without --hook or --acknowledge, so it cannot run a hook", formatID(wave.Id))
			}
		}
		if *retryFailed {
			request.Action = apiv1.WaveAction_WAVE_ACTION_RETRY
		}
		wave, err := client.ControlWave(command.Context(), request)
		if err != nil {
			return err
		}
		if *noWait {
			return printWave(command, wave)
		}
		return followWave(command, client, wave, hook)
	})
}

func newWaveAcknowledgeCommand() *cobra.Command {
	command, setRun := newOperatorCommand("acknowledge HOST...", "State that safe hosts are patched, which starts their health check")
	command.Aliases = []string{"ack"}
	failure := command.Flags().String("failed", "", "the patch has failed for this reason; the hosts stay cordoned")
	rebootFollows := command.Flags().Bool("reboot-follows", false, "the patch has just ordered a reboot, so no earlier reboot counts")
	noReboot := command.Flags().Bool("no-reboot", false, "no reboot is ordered, and none will be, so the hosts no longer wait for one")
	command.MarkFlagsMutuallyExclusive("reboot-follows", "no-reboot")
	return setRun(func(command *cobra.Command, client *apiclient.Client, names []string) error {
		if command.Flags().Changed("failed") && *failure == "" {
			return FormatUsageError("--failed is empty, expected a reason")
		}
		if _, err := client.AcknowledgePatch(command.Context(), &apiv1.AcknowledgePatchRequest{Names: names, Failure: *failure, MayHaveOrderedReboot: *rebootFollows, IsRebootCancelled: *noReboot}); err != nil {
			return err
		}
		return PrintResult(command, map[string][]string{"acknowledged": names}, "Acknowledged %s.", strings.Join(names, ", "))
	})
}

// followWave prints the progress and runs the hook until the wave ends or halts.
// It fails if the wave has a problem.
func followWave(command *cobra.Command, client *apiclient.Client, wave *apiv1.Wave, hook *hookFlags) error {
	request := &apiv1.GetWaveRequest{Id: wave.Id}
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	stopHooks, err := hook.startRunner(command, wave, cancel)
	if err != nil {
		return err
	}
	var notices sync.WaitGroup
	defer notices.Wait()
	defer cancel(nil)
	if started := wave; hook.noticeProgram != "" {
		notices.Go(func() { cancel(runNoticeHooks(ctx, command, client, started, hook.noticeProgram)) })
	}
	var printer progressPrinter
	for err == nil && (wave.State == apiv1.WaveState_WAVE_STATE_RUNNING || wave.State == apiv1.WaveState_WAVE_STATE_PAUSED) {
		printer.printNewLines(command, describeWave(wave), wave.Drain.Blockers)
		if wave.State == apiv1.WaveState_WAVE_STATE_PAUSED {
			time.Sleep(ProgressInterval)
		}
		wave, err = callThroughOutage(ctx, command, client.GetWave, &apiv1.GetWaveRequest{Id: request.Id, TimeoutNs: int64(ProgressInterval)})
	}
	if err != nil && command.Context().Err() == nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	if err = cmp.Or(stopHooks(), err); err != nil {
		return err
	}
	// The last hooks may have changed the counts.
	if wave, err = callThroughOutage(command.Context(), command, client.GetWave, request); err != nil {
		return err
	}
	return cmp.Or(printWave(command, wave), joinProblems(wave.ListProblems()))
}

// joinProblems returns nil if there are no problems.
func joinProblems(problems []string) error {
	if len(problems) == 0 {
		return nil
	}
	return errors.New(strings.Join(problems, "\n"))
}

// callThroughOutage repeats a call for as long as no controller leads, since a wave outlasts
// that. A mutation must have its request id already.
func callThroughOutage[Request, Response any](
	ctx context.Context, command *cobra.Command, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	for {
		response, err := call(ctx, request)
		if status.Code(err) != codes.Unavailable {
			return response, err
		}
		PrintProgress(command, "%s; retrying", FormatError(err))
	}
}
