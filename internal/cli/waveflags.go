package cli

import (
	"context"
	"os"
	"slices"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/settings"
	"drainless/internal/rpc/apiclient"
)

// waveFlags are the flags that wave plan and wave start share.
type waveFlags struct {
	hostListPath               string
	labels                     map[string]string
	policy                     apiv1.WavePolicy
	failureBudget, pauseBudget uint32
	ioStallBudget              uint32
	getOptions                 func() *apiv1.HandoffOptions
	hook                       *hookFlags
}

func bindWaveFlags(command *cobra.Command) *waveFlags {
	flags := command.Flags()
	f := &waveFlags{getOptions: bindHandoffFlags(flags), hook: bindHookFlags(flags)}
	policy := &f.policy
	flags.StringVar(&f.hostListPath, "hosts", "", "file with one host name per line, or - for standard input")
	flags.StringToStringVar(&f.labels, "label", nil, "select the hosts with this KEY=VALUE instead; repeatable")
	flags.Uint32Var(&policy.MaxHosts, "max-hosts", 0, "hosts out of service at once (default: a tenth of the fleet)")
	flags.Uint32Var(&policy.MaxHostsPerDomain, "max-hosts-per-domain", 0, "the same within one failure domain (default: --max-hosts)")
	flags.Uint32Var(&policy.Concurrency, "concurrency", 0, "migrations open at once (default: two thirds of the wave's hosts, at least 64)")
	flags.Uint32Var(&policy.FirstStageHostCount, "first-stage", 0, "hosts that are patched and proven before any other (default: 1% of the wave, at least 1)")
	flags.Uint32Var(&policy.MaxPerSource, "max-per-source", 0, "migrations open from one host (default 4)")
	flags.Uint32Var(&policy.MaxPerDestination, "max-per-destination", 0, "migrations open to one host (default 4)")
	flags.Uint32Var(&policy.MaxPerGroup, "max-per-group", 0, "VMs of one group that migrate or start at once (default 1)")
	flags.Var((*settings.ByteCount)(&policy.BandwidthBytesPerSecond), "total-bandwidth", "limit on the whole wave's pre-copy, per second (default: none)")
	flags.Uint32Var(&policy.MaxAttemptCount, "attempts", 0, "attempts per VM before its host fails (default 5)")
	flags.Uint32Var(&f.failureBudget, "failure-budget", 0, "halt when more hosts than this have failed (default: 2% of the wave, rounded up)")
	flags.Uint32Var(&f.pauseBudget, "pause-budget", 0, "halt when more pauses than this were in doubt, were above --pause-limit, dropped network frames or followed throttling above --throttle-limit (default 10)")
	flags.Var((*DurationValue)(&policy.PauseLimitNs), "pause-limit", "longest pause that does not count against --pause-budget (default 100ms)")
	flags.Var(percentValue{&policy.ThrottleLimit}, "throttle-limit", "largest share of time for which pre-copy may stop a guest without counting against --pause-budget (default 50%)")
	flags.Uint32Var(&f.ioStallBudget, "io-stall-budget", 0, "halt when more attempts than this stalled a disk or delayed a request beyond --io-stall-limit (default: no limit)")
	flags.Var((*DurationValue)(&policy.IoStallLimitNs), "io-stall-limit", "longest I/O stall or disk request that does not count against --io-stall-budget (default 200ms)")
	flags.Var((*DurationValue)(&policy.NoticePeriodNs), "notice-period", "least time from the start of a VM's --notice-hook to its move")
	flags.Var((*DurationValue)(&policy.NoticeTimeoutNs), "notice-timeout", "time after which a VM moves although its --notice-hook still runs (default: --notice-period and 2m)")
	flags.BoolVar(&policy.SkipsReboot, "no-reboot", false, "return a host to service without waiting for it to reboot")
	flags.BoolVar(&policy.NeedsAcknowledgement, "acknowledge", false, "wait for 'wave acknowledge' of each host; --hook implies it")
	flags.Var((*DurationValue)(&policy.StallTimeoutNs), "stall-timeout", "fail a host on which no VM can move for this long (default 5m)")
	flags.Var((*DurationValue)(&policy.PatchTimeoutNs), "patch-timeout", "fail a host that is not healthy this long after it was safe (default 1h)")
	flags.Var((*DurationValue)(&policy.HealthPeriodNs), "health-period", "how long a patched host must stay connected, and then run a VM to be proven (default 2m)")
	flags.StringVar(&policy.Rollout, "rollout", "", "share proofs and preferred destinations with the waves of this name (default: only this wave)")
	command.MarkFlagsOneRequired("hosts", "label")
	command.MarkFlagsMutuallyExclusive("hosts", "label")
	return f
}

func (f *waveFlags) buildRequest(command *cobra.Command, client *apiclient.Client) (request *apiv1.StartWaveRequest, err error) {
	if err := f.hook.validate(); err != nil {
		return nil, err
	}
	policy := &f.policy
	policy.Options, policy.NeedsAcknowledgement = f.getOptions(), policy.NeedsAcknowledgement || f.hook.program != ""
	if policy.SendsNotices = f.hook.noticeProgram != ""; !policy.SendsNotices && (policy.NoticePeriodNs != 0 || policy.NoticeTimeoutNs != 0) {
		return nil, FormatUsageError("--notice-period and --notice-timeout need --notice-hook")
	}
	if command.Flags().Changed("failure-budget") {
		policy.FailureBudget = &f.failureBudget
	}
	if command.Flags().Changed("pause-budget") {
		policy.PauseBudget = &f.pauseBudget
	}
	if command.Flags().Changed("io-stall-budget") {
		policy.IoStallBudget = &f.ioStallBudget
	}
	request = &apiv1.StartWaveRequest{Labels: f.labels, Policy: policy}
	if len(f.labels) == 0 {
		request.Names, err = f.readHostNames(command, client)
	}
	return request, err
}

func (f *waveFlags) readHostNames(command *cobra.Command, client *apiclient.Client) ([]string, error) {
	reader := command.InOrStdin()
	if f.hostListPath != "-" {
		file, err := os.Open(f.hostListPath)
		if err != nil {
			return nil, FormatUsageError("--hosts: %w", err)
		}
		defer file.Close()
		reader = file
	}
	list, err := parseHostList(reader)
	if err != nil {
		return nil, FormatUsageError("--hosts %s: %w", f.hostListPath, err)
	}
	hosts, err := client.ListAllHosts(command.Context(), &apiv1.ListHostsRequest{Page: &apiv1.Page{Size: apiv1.MaxPageSize}})
	if err != nil {
		return nil, err
	}
	knownNames := make([]string, len(hosts))
	for index, known := range hosts {
		knownNames[index] = known.Name
	}
	if names, err := resolveHostList(list, knownNames); err == nil {
		return names, nil
	}
	nodeNames, err := listStoreAndControllerNames(command.Context(), client)
	if err != nil {
		return nil, err
	}
	names, err := resolveHostList(list, slices.Compact(slices.Sorted(slices.Values(append(knownNames, nodeNames...)))))
	if err != nil {
		return nil, FormatUsageError("--hosts %s: %w", f.hostListPath, err)
	}
	return names, nil
}

func listStoreAndControllerNames(ctx context.Context, client *apiclient.Client) (names []string, err error) {
	stores, err := client.ListAllStores(ctx, &apiv1.ListStoresRequest{})
	if err != nil {
		return nil, err
	}
	for _, store := range stores {
		names = append(names, store.Name)
	}
	cluster, err := client.GetClusterStatus(ctx, &apiv1.GetClusterStatusRequest{})
	for _, controller := range cluster.GetControllers() {
		names = append(names, controller.Name)
	}
	return names, err
}
