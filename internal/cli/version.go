package cli

import (
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"drainless/internal/agent"
	"drainless/internal/controller/backup"
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
	"drainless/internal/platform/version"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/wire"
	"drainless/internal/virtio/inflight"
	guestspec "drainless/internal/vmm/standin/spec"
)

// formatVersions has the formats that outlive a process or cross machines.
var formatVersions = map[string]int{
	"backup":             backup.FormatVersion,
	"controller_records": record.FormatVersion,
	"grant":              vdisk.TokenFormatVersion,
	"handoff_protocol":   agent.HandoffProtocolVersion,
	"handoff_record":     handoff.RecordFormatVersion,
	"history":            1, // Only the test tools link its package.
	"inflight_log":       inflight.FormatVersion,
	"runtime_directory":  agent.RuntimeFormatVersion,
	"standin_guest":      guestspec.LayoutVersion,
	"store_client_state": client.StateFormatVersion,
	"store_log":          engine.FormatVersion,
	"store_metadata":     replica.MetadataFormatVersion,
	"store_protocol":     wire.ProtocolVersion,
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of the program and of each format",
		Args:  CheckArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if IsJSONOutput(command) {
				return PrintJSON(command, map[string]any{"version": version.GetProgram(), "go_version": runtime.Version(), "platform": platform, "formats": formatVersions})
			}
			formats := newTable("FORMAT", "VERSION")
			for _, name := range slices.Sorted(maps.Keys(formatVersions)) {
				formats.addRow(name, formatVersions[name])
			}
			return PrintTables(command, newTable(fmt.Sprintf("drainless %s, %s, %s", version.GetProgram(), runtime.Version(), platform)), formats)
		},
	}
}
