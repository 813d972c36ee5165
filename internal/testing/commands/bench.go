package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	apiv1 "drainless/api/v1"
	"drainless/internal/cli"
	"drainless/internal/testing/bench"
	"drainless/internal/testing/bench/machine"
	"drainless/internal/testing/scenario"
)

// benchFlags holds the flags of `drainless bench`, some of them directly in options.
type benchFlags struct {
	options        bench.Options
	reportPath     string
	htmlPath       string
	getHandoffMode func() apiv1.HandoffMode
	isControl      bool
	duration       time.Duration
	seed           uint64
	machines       []string
	basePort       int
}

func newBenchCommand() *cobra.Command {
	var values benchFlags
	command := &cobra.Command{
		Use:   "bench SCENARIO.yaml",
		Short: "Run a scenario on a real cluster, check its history and report its figures",
		Long: `Starts a cluster, runs the scenario's workload, wave and faults, reads every
written block back, checks the history and stops all that it started.

The exit code is 0 for a valid run with no violation, 1 for a violation or an
invalid run, and 2 for bad usage or input.`,
		Example: `  drainless bench scenarios/paced.yaml --store-directory /dev/shm --report paced.json
  drainless bench scenarios/slow-tail.yaml --handoff drain
  drainless bench wave.yaml --machines a=controller,b=store,c=host,d=host \
      --machine-index 2 --authority-directory ca`,
		Args: cli.CheckArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := values.completeOptions(command.Flags(), arguments[0]); err != nil {
				return cli.NewUsageError(err)
			}
			return values.runBenchmark(command)
		},
	}
	flags, options := command.Flags(), &values.options
	flags.SortFlags = false
	flags.StringVar(&values.reportPath, "report", "", "write the report to this JSON file")
	flags.StringVar(&values.htmlPath, "html", "", "write the report with plots to this HTML file")
	values.getHandoffMode = cli.BindHandoffModeFlag(flags)
	flags.BoolVar(&values.isControl, "control", false, "run the load and the store faults with no wave")
	flags.DurationVar(&values.duration, "duration", bench.DefaultControlDuration, "length of a --control run")
	flags.Uint64Var(&values.seed, "seed", 0, "replace the scenario's seed")
	flags.StringVar(&options.StoreDirectory, "store-directory", "", "directory for the nodes' data during the run (default: $TMPDIR or /var/tmp)")
	flags.StringVar(&options.HistoryDirectory, "history", "", "keep the history in this directory, for drainless check")
	flags.IntVar(&options.StoreCPUCount, "store-cpus", 0, "reserve this many CPUs for the store nodes (default: all nodes share all CPUs)")
	flags.DurationVar(&options.StallTimeout, "stall-timeout", 0, "fail a stage that makes no progress for this long (default: derived from the scenario)")
	flags.StringVar(&options.QEMUBinary, "qemu-binary", "", "QEMU for the real guests (default: qemu/11.1/qemu-system-x86_64 beside this program)")
	flags.StringVar(&options.GuestDirectory, "guest-directory", "", "kernel, initrd and root image of the real guests (default: qemu-guest beside this program)")
	flags.StringVar(&options.Bridge, "bridge", "", "existing bridge for the real guests (default: a private network, on one machine only)")
	flags.StringSliceVar(&values.machines, "machines", nil, "run across these machines, each ADDRESS, ADDRESS=ROLE+ROLE or ADDRESS=none")
	flags.IntVar(&options.Index, "machine-index", 0, "position of this machine in --machines; machine 0 runs the wave and reports")
	flags.StringVar(&options.AuthorityDirectory, "authority-directory", "", "directory of the CA, the same on all --machines")
	flags.IntVar(&values.basePort, "base-port", machine.DefaultBasePort, "first of the consecutive ports that --machines use")
	flags.BoolVar(&options.HasExternalFaults, "external-faults", false, "declare faults from outside: every lost guest is cold-started and counted, and exemptions are unknown")
	return command
}

// completeOptions loads the scenario and checks every flag.
func (values *benchFlags) completeOptions(flags *pflag.FlagSet, scenarioPath string) (err error) {
	options := &values.options
	options.Handoff = values.getHandoffMode()
	switch {
	case values.duration <= 0:
		return fmt.Errorf("--duration is %s, expected a positive duration", values.duration)
	case values.isControl:
		options.ControlDuration = values.duration
	case flags.Changed("duration"):
		return errors.New("--duration needs --control")
	}
	options.Name = scenarioPath
	if options.Scenario, err = scenario.Load(scenarioPath); err != nil {
		return err
	}
	if flags.Changed("seed") {
		options.Scenario.Seed = values.seed
	}
	for name, path := range map[string]string{"report": values.reportPath, "html": values.htmlPath} {
		if path != "" && options.Index == 0 {
			if err := cli.CheckWritableFile(path); err != nil {
				return fmt.Errorf("--%s %s: %w", name, path, err)
			}
		}
	}
	hasMachines := flags.Changed("machines")
	for _, name := range []string{"machine-index", "authority-directory", "base-port"} {
		if flags.Changed(name) && !hasMachines {
			return fmt.Errorf("--%s needs --machines", name)
		}
		if !flags.Changed(name) && hasMachines && name != "base-port" {
			return fmt.Errorf("--machines needs --%s", name)
		}
	}
	if hasMachines {
		if options.Layout, err = machine.NewLayout(values.machines, values.basePort, options.Scenario); err != nil {
			return err
		}
	}
	return options.Validate()
}

func (values *benchFlags) runBenchmark(command *cobra.Command) error {
	options := values.options
	options.Progress = command.ErrOrStderr()
	if options.NeedsIsolation() {
		return runIsolated(command.Context())
	}
	if options.Index > 0 {
		return bench.Serve(command.Context(), options)
	}
	report, err := bench.Run(command.Context(), options)
	if err != nil {
		return err
	}
	// The file comes first, since a closed standard output ends the process.
	if values.reportPath != "" {
		var data []byte
		if data, err = json.MarshalIndent(report, "", "  "); err == nil {
			err = os.WriteFile(values.reportPath, append(data, '\n'), 0o644)
		}
	}
	if values.htmlPath != "" {
		err = errors.Join(err, report.WriteHTML(values.htmlPath))
	}
	if cli.IsJSONOutput(command) {
		err = errors.Join(err, cli.PrintJSON(command, report))
	} else {
		err = errors.Join(err, report.WriteSummary(command.OutOrStdout()))
	}
	if err == nil && !report.HasPassed() {
		err = fmt.Errorf("the run has failed: %s", report.DescribeVerdict())
	}
	return err
}
