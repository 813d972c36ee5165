package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

const vmMaxPauseUsage = "pause after which the VM's attempts roll back, in place of a drain's or wave's --max-pause"

// labelsValue is a repeatable KEY=VALUE. Unlike pflag's map, it leaves commas and quotes in a value alone.
type labelsValue map[string]string

func (v *labelsValue) Type() string   { return "KEY=VALUE" }
func (v *labelsValue) String() string { return formatLabelList(*v) }

func (v *labelsValue) Set(text string) error {
	key, value, hasValue := strings.Cut(text, "=")
	if !hasValue {
		return fmt.Errorf("the label is %.100q, expected KEY=VALUE", text)
	}
	if *v == nil {
		*v = labelsValue{}
	}
	if (*v)[key] = value; !utf8.ValidString(value) {
		return fmt.Errorf("the value of label %.100q is not UTF-8", key)
	}
	return apiv1.ValidateVMLabels(*v)
}

func formatLabelList(labels map[string]string) string {
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		entries = append(entries, key+"="+labels[key])
	}
	return strings.Join(entries, ", ")
}

// getIfChanged returns nil unless the flag with name was given.
func getIfChanged[T any](flags *pflag.FlagSet, name string, value *T) *T {
	if flags.Changed(name) {
		return value
	}
	return nil
}

func newVMUpdateCommand() *cobra.Command {
	command, setRun := newOperatorCommand("update NAME", "Change a VM's settings")
	flags, request := command.Flags(), &apiv1.UpdateVmRequest{}
	var maxPauseNs int64
	var memoryBytes uint64
	autoRestart := flags.Bool(autoRestartFlag, false, autoRestartUsage+"; --auto-restart=false ends that")
	flags.Var((*labelsValue)(&request.Labels), "label", "add or replace a label; repeatable")
	flags.StringArrayVar(&request.RemovedLabels, "remove-label", nil, "remove the label with this key; repeatable")
	flags.Var((*DurationValue)(&maxPauseNs), "max-pause", vmMaxPauseUsage+"; 0 ends that")
	bindMaxThrottleFlag(flags, &request.MaxThrottle)
	pool := flags.String("pool", "", "pool of its next host; empty selects the hosts without that label")
	group := flags.String("group", "", "anti-affinity group; empty is none")
	flags.Var(newAlignedSizeValue(&memoryBytes, 0), "memory", "guest memory of a stopped VM")
	vcpuCount := flags.Uint32("vcpus", 0, "vCPUs of a stopped VM")
	command.PreRunE = func(*cobra.Command, []string) error {
		request.AutoRestart, request.MaxPauseNs = getIfChanged(flags, autoRestartFlag, autoRestart), getIfChanged(flags, "max-pause", &maxPauseNs)
		request.Pool, request.Group = getIfChanged(flags, "pool", pool), getIfChanged(flags, "group", group)
		request.MemoryBytes, request.VcpuCount = getIfChanged(flags, "memory", &memoryBytes), getIfChanged(flags, "vcpus", vcpuCount)
		if proto.Size(request) == 0 {
			return FormatUsageError("no setting is given; pass --auto-restart, --label or another flag of 'vm update --help'")
		}
		return nil
	}
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request.Name = arguments[0]
		vm, err := client.UpdateVm(command.Context(), request)
		if err != nil {
			return err
		}
		description := describeVM(vm)
		if vm.MaxThrottle != nil {
			description += " Max throttle: " + formatPercent(*vm.MaxThrottle) + "."
		}
		return PrintResult(command, vm, "%s Automatic restart: %s.", description, formatYesOrNo(vm.AutoRestart))
	})
}
