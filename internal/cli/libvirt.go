package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/hostapi"
	"drainless/internal/vmm/libvirt/hostcheck"
	"drainless/internal/vmm/libvirt/leaseserver"
)

const (
	hostCheckTimeout     = time.Minute
	movedExternallyFlag  = "moved-externally"
	movedExternallyUsage = "drains and waves wait for the operator's control plane to migrate the domain"
)

func newLibvirtCommand() *cobra.Command {
	return NewGroupCommand("libvirt", "Give disks to domains that libvirt owns",
		newLibvirtXMLCommand(), newLibvirtImportCommand(), newLibvirtCheckCommand(), newLibvirtHookCommand(), newLeaseServerCommand())
}

func newLibvirtXMLCommand() *cobra.Command {
	_, setRun := newOperatorCommand("xml NAME", "Print the elements that the domain of a VM needs")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		vm, err := client.GetVm(command.Context(), &apiv1.GetVmRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		if vm.Spec.GetLibvirt() == nil {
			return fmt.Errorf("VM %q was not created with --vmm libvirt", vm.Spec.Name)
		}
		text, err := domainxml.FormatElements(vm.Spec)
		if err != nil {
			return err
		}
		return printXML(command, text)
	})
}

func printXML(command *cobra.Command, text string) error {
	if IsJSONOutput(command) {
		return PrintJSON(command, map[string]string{"xml": text})
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), text)
	return err
}

func newLibvirtCheckCommand() *cobra.Command {
	return &cobra.Command{Use: "check", Short: "Say what this host's libvirt still lacks; run it as root", Args: CheckArguments, RunE: func(command *cobra.Command, _ []string) (err error) {
		ctx, cancel := context.WithTimeout(command.Context(), hostCheckTimeout)
		defer cancel()
		results, rows, failureCount := hostcheck.Run(ctx), newTable("CHECK", "RESULT", "REMEDY"), 0
		for _, result := range results {
			if rows.addRow(result.Name, cmp.Or(result.Problem, "ok"), result.Remedy); result.Problem != "" {
				failureCount++
			}
		}
		if IsJSONOutput(command) {
			err = PrintJSON(command, results)
		} else {
			err = PrintTables(command, rows)
		}
		if err == nil && failureCount > 0 {
			return fmt.Errorf("%d of %d checks have failed", failureCount, len(results))
		}
		return err
	}}
}

func newLibvirtHookCommand() *cobra.Command {
	return &cobra.Command{Use: "hook OPERATION REASON", Short: "Run libvirt's QEMU hook, with the domain's XML as input", Args: CheckArguments, RunE: func(command *cobra.Command, arguments []string) error {
		domainXML, err := io.ReadAll(command.InOrStdin())
		if err != nil {
			return err
		}
		return hostapi.RunHook(command.Context(), hostapi.SocketPath, hostapi.Operation(arguments[0]), arguments[1], string(domainXML))
	}}
}

func newLeaseServerCommand() *cobra.Command {
	return &cobra.Command{Use: "lease-server", Short: "Answer libvirt's lease requests instead of virtlockd", Args: CheckArguments, RunE: func(command *cobra.Command, _ []string) error {
		UnlockMainThread()
		server := &leaseserver.Server{AgentSocketPath: hostapi.SocketPath, Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))}
		return server.Run(command.Context(), leaseserver.SocketPath)
	}}
}

// addLibvirtFields accepts nil.
func addLibvirtFields(fields *table, spec *apiv1.LibvirtSpec) {
	if spec != nil {
		fields.addField("VMM", "libvirt")
		fields.addField("Moved externally", formatYesOrNo(spec.IsMovedExternally))
	}
}
