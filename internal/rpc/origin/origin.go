// Package origin describes where a node's process runs. The leader compares origins to tell
// a restart from a second process with the same certificate, and to find what shares a machine.
package origin

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// maxHardwareIDCount bounds the size of a node's record.
const maxHardwareIDCount = 8

// MachineID is the value of --machine-id. Empty selects the id that the system has.
type MachineID string

// BindFlag declares --machine-id.
func (m *MachineID) BindFlag(flags *pflag.FlagSet) {
	flags.Var(m, "machine-id", "name of this machine, the same for all its nodes and across reboots (default: derived from /etc/machine-id)")
}

// Set implements pflag.Value.
func (m *MachineID) Set(value string) error {
	if value != "" && !apiv1.IsValidName(value) {
		return errors.New("expected 1 to 63 letters, digits, '.', '_' or '-'")
	}
	*m = MachineID(value)
	return nil
}

func (m *MachineID) String() string { return string(*m) }

// Type implements pflag.Value.
func (*MachineID) Type() string { return "string" }

// New returns the origin of this process, which has locked directory.
func New(machineID MachineID, directory string) *nodepb.Origin {
	if absolute, err := filepath.Abs(directory); err == nil && directory != "" {
		directory = absolute
	}
	directoryID := readDirectoryID(directory)
	directory = strings.ToValidUTF8(directory, "?")
	if machineID != "" {
		return &nodepb.Origin{MachineId: string(machineID), Directory: directory, DirectoryId: directoryID}
	}
	return &nodepb.Origin{MachineId: readMachineID(), HardwareIds: listHardwareIDs(), Directory: directory, DirectoryId: directoryID}
}

var processStartTime = time.Now()

// GetProcessAge returns the time since this process started, by which a wave dates the reboot of a node without a host.
func GetProcessAge() time.Duration { return time.Since(processStartTime) }

// readDirectoryID returns "" for a directory that does not exist.
func readDirectoryID(directory string) string {
	var status syscall.Stat_t
	if syscall.Stat(directory, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d:%d", status.Dev, status.Ino)
}

// readMachineID returns the host name on a system without an id, as most containers are.
func readMachineID() string {
	id := readValue("/etc/machine-id")
	if id == "" || id == "uninitialized" {
		name, _ := os.Hostname() // uname(2) cannot fail.
		return name
	}
	// machine-id(5) asks that the id itself stay off the network.
	digest := sha256.Sum256([]byte("drainless " + id))
	return hex.EncodeToString(digest[:8])
}

func listHardwareIDs() (addresses []string) {
	const permanentAddressType = "0"
	devices, _ := filepath.Glob("/sys/class/net/*/device") // The pattern is valid.
	for _, device := range devices {
		if card := filepath.Dir(device); readValue(card+"/addr_assign_type") == permanentAddressType {
			addresses = append(addresses, readValue(card+"/address"))
		}
	}
	slices.Sort(addresses)
	return addresses[:min(len(addresses), maxHardwareIDCount)]
}

// readValue returns "" for a file that cannot be read.
func readValue(path string) string {
	contents, _ := os.ReadFile(path)
	return string(bytes.TrimSpace(contents))
}

// IsSameMachine is false for a nil origin. One common network card suffices, since a card can be replaced or lack its driver.
func IsSameMachine(a, b *nodepb.Origin) bool {
	return a.GetMachineId() != "" && a.MachineId == b.GetMachineId() && !isClone(a, b)
}

func isClone(a, b *nodepb.Origin) bool {
	isCommon := func(id string) bool { return slices.Contains(a.HardwareIds, id) }
	return len(a.GetHardwareIds()) > 0 && len(b.GetHardwareIds()) > 0 && !slices.ContainsFunc(b.HardwareIds, isCommon)
}

// CompareMachines says how the machine of current differs from that of recorded, or returns "".
func CompareMachines(recorded, current *nodepb.Origin) string {
	switch {
	case recorded.GetMachineId() != current.GetMachineId():
		return fmt.Sprintf("on machine %q instead of %q", current.GetMachineId(), recorded.GetMachineId())
	case isClone(recorded, current):
		return fmt.Sprintf("on a clone of machine %q, with the network cards %v instead of %v", recorded.MachineId, current.HardwareIds, recorded.HardwareIds)
	}
	return ""
}

// Compare says how current differs from recorded, or returns "". A nil origin, which
// is that of a node that reports none, differs from no other.
func Compare(recorded, current *nodepb.Origin) string {
	if recorded == nil || current == nil {
		return ""
	}
	difference := CompareMachines(recorded, current)
	isRenamed := recorded.DirectoryId != "" && recorded.DirectoryId == current.DirectoryId
	if difference == "" && recorded.Directory != current.Directory && !isRenamed {
		return fmt.Sprintf("in the directory %q instead of %q", current.Directory, recorded.Directory)
	}
	return difference
}

// HidesProcesses reports whether processes of recorded can still run without current seeing them.
func HidesProcesses(recorded, current *nodepb.Origin) bool {
	// The kernel gives its first namespace, which sees every process, a fixed number.
	const initialPIDNamespace = 0xeffffffc
	return recorded.GetKernelBootId() != "" && recorded.KernelBootId == current.GetKernelBootId() &&
		recorded.PidNamespace != current.PidNamespace && current.PidNamespace != initialPIDNamespace
}
