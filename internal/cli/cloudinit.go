package cli

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"time"

	"github.com/kdomanski/iso9660"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/yamlfile"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/store/image"
)

const (
	maxCloudInitFileBytes = 16 << 20
	seedDiskSuffix        = "-cloud-init"
	seedCleanupTimeout    = 10 * time.Second
)

// cloudInitFlags name the files of a NoCloud seed, which is a small disk with the label "cidata".
type cloudInitFlags struct {
	// paths is keyed by the name of both the flag and the file in the seed.
	paths map[string]*string
	files map[string][]byte
}

func bindCloudInitFlags(flags *pflag.FlagSet) *cloudInitFlags {
	f := &cloudInitFlags{paths: map[string]*string{}, files: map[string][]byte{}}
	for name, usage := range map[string]string{
		"user-data":      "file with cloud-init's user data, which the VM gets on the further disk NAME" + seedDiskSuffix,
		"meta-data":      "file with cloud-init's metadata (default: a random instance id, and NAME as the host name)",
		"network-config": "file with cloud-init's network configuration",
	} {
		f.paths[name] = flags.String(name, "", usage)
	}
	return f
}

// addSeedDisk reads the files that the flags name and, if there are any, gives vm their disk.
func (f *cloudInitFlags) addSeedDisk(vm *apiv1.VmSpec) (err error) {
	for name, path := range f.paths {
		if *path == "" {
			continue
		}
		if f.files[name], err = readCloudInitFile(*path); err != nil {
			return FormatUsageError("--%s: %w", name, err)
		}
		if err := checkCloudInitFile(name, f.files[name]); err != nil {
			return FormatUsageError("--%s %s: %w", name, *path, err)
		}
	}
	if len(f.files) == 0 {
		return nil
	}
	// cloud-init ignores a seed that lacks either of these.
	for name, contents := range map[string][]byte{"user-data": nil, "meta-data": fmt.Appendf(nil, "instance-id: i-%s\nlocal-hostname: %q\n", rand.Text(), vm.Name)} {
		if _, exists := f.files[name]; !exists {
			f.files[name] = contents
		}
	}
	vm.Disks = append(vm.Disks, &apiv1.DiskSpec{Name: vm.Name + seedDiskSuffix, QueueCount: 1, QueueDepth: 128})
	return nil
}

// readCloudInitFile decodes UTF-16. It removes a byte order mark, behind which cloud-init would not find
// "#cloud-config", and the carriage returns that would break a script.
func readCloudInitFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, maxCloudInitFileBytes+1))
	if len(contents) > maxCloudInitFileBytes {
		return nil, fmt.Errorf("%s is larger than %s", path, formatBytes(maxCloudInitFileBytes))
	}
	if err == nil {
		contents, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), contents)
	}
	if firstLine, _, _ := bytes.Cut(contents, []byte("\n")); bytes.HasPrefix(firstLine, []byte("#")) && bytes.HasSuffix(firstLine, []byte("\r")) {
		contents = bytes.ReplaceAll(contents, []byte("\r\n"), []byte("\n"))
	}
	return contents, err
}

var (
	cloudConfigPattern = regexp.MustCompile(`(?m)^#cloud-config[ \t\r]*$`)
	// otherFormatPattern matches the start of a script, a template or a MIME message, which may contain a cloud config.
	otherFormatPattern = regexp.MustCompile(`(?i)\A\s*(#!|## *template|#(include|cloud-boothook|cloud-config-|part-handler)|([\w-]+:|from) .*(\n.*){0,20}mime-version:|mime-version:|content-type:)`)
)

// checkCloudInitFile refuses a file that cloud-init would ignore. User data in any other format is for the guest to interpret.
func checkCloudInitFile(name string, contents []byte) error {
	if name == "user-data" {
		header := cloudConfigPattern.FindIndex(contents)
		if header == nil || otherFormatPattern.Match(contents) {
			return nil
		} else if prefix := contents[:header[0]]; len(bytes.TrimSpace(prefix)) > 0 {
			return fmt.Errorf("#cloud-config is on line %d, and cloud-init reads it only on the first; remove the lines before it", 1+bytes.Count(prefix, []byte("\n")))
		}
	}
	// The YAML library rejects escapes of JSON that cloud-init reads.
	if json.Valid(cloudConfigPattern.ReplaceAll(contents, nil)) {
		return nil
	}
	return yamlfile.CheckSyntax(contents)
}

func (f *cloudInitFlags) buildSeed(ctx context.Context) (*image.Source, error) {
	writer, err := iso9660.NewWriter()
	if err != nil {
		return nil, err
	}
	defer func() { _ = writer.Cleanup() }() // It removes only temporary files.
	for name, contents := range f.files {
		if err := writer.AddFile(bytes.NewReader(contents), name); err != nil {
			return nil, err
		}
	}
	file, err := os.CreateTemp("", "drainless-seed-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(file.Name()) }() // The source stays open.
	if err := errors.Join(writer.WriteTo(file, "cidata"), file.Close()); err != nil {
		return nil, err
	}
	return image.OpenRawSource(ctx, file.Name())
}

// runWithSeed imports the seed disk, if the VM has one, and calls createVM. After a
// failure it deletes the disk, which the controller refuses if the VM exists.
func (f *cloudInitFlags) runWithSeed(command *cobra.Command, client *apiclient.Client, vmName string, createVM func() error) error {
	if len(f.files) == 0 {
		return createVM()
	}
	source, err := f.buildSeed(command.Context())
	if err != nil {
		return fmt.Errorf("build the cloud-init disk: %w", err)
	}
	defer source.File.Close()
	request := &apiv1.CreateDiskRequest{Name: vmName + seedDiskSuffix, SizeBytes: uint64(source.SizeBytes>>20+1) << 20}
	if err := createDiskForImport(command.Context(), client, request, source); status.Code(err) == codes.AlreadyExists {
		return fmt.Errorf("disk %q already exists; if its VM is deleted, run 'drainless disk delete %[1]s'", request.Name)
	} else if err != nil {
		return err
	}
	err = useDisk(command, client, request.Name, source, func(_ *apiv1.Disk, disk *image.Disk) error {
		return disk.Import(source.File, source.SizeBytes, &image.Progress{})
	})
	if err == nil {
		err = createVM()
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), seedCleanupTimeout)
		defer cancel()
		_, _ = client.DeleteDisk(ctx, &apiv1.DeleteDiskRequest{Name: request.Name}) // err matters more.
	}
	return err
}
