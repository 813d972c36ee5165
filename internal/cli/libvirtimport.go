package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/libvirt/domainxml"
)

func newLibvirtImportCommand() *cobra.Command {
	command, setRun := newOperatorCommand("import NAME FILE", "Create a VM from the XML and the images of a stopped domain, and print its new XML")
	settings, queues := &apiv1.LibvirtSpec{}, &apiv1.DiskSpec{}
	spec := &apiv1.VmSpec{Vmm: &apiv1.VmSpec_Libvirt{Libvirt: settings}}
	flags := command.Flags()
	flags.BoolVar(&settings.IsMovedExternally, movedExternallyFlag, false, movedExternallyUsage)
	flags.Uint32Var(&queues.QueueCount, "queues", 8, "queues per disk")
	flags.Uint32Var(&queues.QueueDepth, "queue-depth", 128, "requests per queue")
	flags.StringVar(&spec.Pool, "pool", "", "run only on hosts with the label pool=VALUE (default: hosts without that label)")
	overwrite := flags.Bool("overwrite", false, "replace the disks that an interrupted import has left")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		text, err := os.ReadFile(arguments[1])
		if err != nil {
			return NewUsageError(err)
		}
		conversion, err := domainxml.NewConversion(string(text))
		if err != nil {
			return NewUsageError(err)
		}
		if err := checkDomainShutOff(conversion); err != nil {
			return err
		}
		spec.Name, spec.MemoryBytes, spec.VcpuCount = arguments[0], conversion.MemoryBytes, conversion.VCPUCount
		for _, image := range conversion.Images {
			disk := proto.CloneOf(queues)
			disk.Name = spec.Name + "-" + image.TargetName
			spec.Disks = append(spec.Disks, disk)
		}
		if err := domainxml.ValidateSpec(spec); err != nil {
			return NewUsageError(err)
		}
		// --overwrite must not replace the disks of a finished import.
		if _, err := client.GetVm(command.Context(), &apiv1.GetVmRequest{Name: spec.Name}); err == nil {
			return fmt.Errorf("VM %q already exists; 'drainless libvirt xml %[1]s' prints its elements", spec.Name)
		} else if status.Code(err) != codes.NotFound {
			return err
		}
		versions, err := listImageVersions(conversion)
		if err != nil {
			return NewUsageError(err)
		}
		output := command.OutOrStdout()
		command.SetOut(command.ErrOrStderr())
		for index, image := range conversion.Images {
			if err := importDisk(command, client, &apiv1.CreateDiskRequest{Name: spec.Disks[index].Name}, image.Path, image.IsRaw, *overwrite); err != nil {
				return err
			}
		}
		command.SetOut(output)
		// The domain may have run while another of its disks was copied.
		laterVersions, err := listImageVersions(conversion)
		if err = cmp.Or(checkDomainShutOff(conversion), err); err == nil && !slices.Equal(versions, laterVersions) {
			err = errors.New("an image has changed during the import; keep the domain shut off")
		}
		if err != nil {
			return fmt.Errorf("%w; then repeat the import with --overwrite", err)
		}
		vm, err := client.CreateVm(command.Context(), &apiv1.CreateVmRequest{Spec: spec})
		if err != nil {
			return err
		}
		converted, err := conversion.FormatDomain(vm.Spec)
		if err != nil {
			return err
		}
		return printXML(command, converted)
	})
}

func checkDomainShutOff(conversion *domainxml.Conversion) error {
	runningNames, err := daemon.ListDomains(daemon.StateDirectory)
	return cmp.Or(err, conversion.CheckNotRunning(runningNames), conversion.CheckNoManagedSave(domainxml.SaveDirectory))
}

// listImageVersions returns the modification time of each image, in nanoseconds.
func listImageVersions(conversion *domainxml.Conversion) (versions []int64, err error) {
	for _, image := range conversion.Images {
		info, err := os.Stat(image.Path)
		if err != nil {
			return nil, err
		}
		versions = append(versions, info.ModTime().UnixNano())
	}
	return versions, nil
}
