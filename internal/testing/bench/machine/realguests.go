package machine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/bench/realguest"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/testnetwork"
)

// RealGuestConfig describes how the guests of the groups with `vmm: qemu` run.
type RealGuestConfig struct {
	// QEMUBinary and GuestDirectory default to the output of `make real-guest`, beside Config.Binary.
	QEMUBinary     string
	GuestDirectory string
	// Bridge is an existing bridge for the guests. Without one, the process must be in a
	// namespace of testnetwork.Isolate, in which StartLocal builds a network.
	Bridge string
}

// NeedsIsolation reports whether the run must be started again under testnetwork.Isolate.
func (config *Config) NeedsIsolation() bool {
	return config.Scenario.HasRealGuests() && config.Bridge == "" && !testnetwork.IsIsolated()
}

// validateRealGuests also fills in the default paths, and makes them absolute.
func (config *Config) validateRealGuests() (err error) {
	if !config.Scenario.HasRealGuests() {
		return nil
	}
	if config.Binary == "" {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		config.Binary = filepath.Join(filepath.Dir(executable), "drainless")
	}
	directory := filepath.Dir(config.Binary)
	binary, err := exec.LookPath(cmp.Or(config.QEMUBinary, filepath.Join(directory, "qemu/11.1/qemu-system-x86_64")))
	if err != nil {
		return fmt.Errorf("--qemu-binary: %w; `make real-guest` unpacks one", err)
	}
	if config.QEMUBinary, err = filepath.Abs(binary); err != nil {
		return err
	}
	if config.GuestDirectory, err = filepath.Abs(cmp.Or(config.GuestDirectory, filepath.Join(directory, "qemu-guest"))); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(config.GuestDirectory, "initrd")); err != nil {
		return fmt.Errorf("--guest-directory: %w; `make real-guest` builds the guest", err)
	}
	if config.Layout != nil && config.Bridge == "" {
		return errors.New("--machines needs --bridge for the groups with `vmm: qemu`")
	}
	if config.Bridge != "" && (config.Layout == nil || slices.Contains(config.Layout.indexesByRole[pki.RoleHost], config.Index)) {
		if _, err := net.InterfaceByName(config.Bridge); err != nil {
			return fmt.Errorf("--bridge %s: %w", config.Bridge, err)
		}
	}
	return nil
}

// addRealGuests gives the hosts QEMU and the network, and creates a session for each real guest.
func (local *Local) addRealGuests(config Config, clusterConfig *cluster.Config) error {
	if !config.Scenario.HasRealGuests() {
		return nil
	}
	flags := []string{"--qemu-binary=" + config.QEMUBinary, "--image-directory=" + config.GuestDirectory}
	runInClient := func(run func() error) error { return run() }
	if config.Bridge != "" {
		flags = append(flags, "--network="+testnetwork.Name+"=bridge:"+config.Bridge)
	} else {
		var hostNames []string
		for index := range config.Scenario.Cluster.HostCount {
			hostNames = append(hostNames, cluster.FormatNodeName(pki.RoleHost, index))
		}
		network, err := testnetwork.Create(hostNames...)
		if err != nil {
			return err
		}
		clusterConfig.NodeFlags, runInClient = network.GetNodeFlags(), network.RunInClient
	}
	clusterConfig.Flags[pki.RoleHost] = flags
	local.sessions = map[string]*realguest.Session{}
	for index, vm := range config.Scenario.BuildVMs() {
		if !vm.IsReal() || config.Layout.GetClientOwner(index) != config.Index {
			continue
		}
		if config.Bridge != "" && len(local.sessions) == 0 {
			if err := checkBridgeSubnet(config.Bridge, vm.Address); err != nil {
				return fmt.Errorf("--bridge %s: %w", config.Bridge, err)
			}
		}
		local.sessions[vm.Spec.Name] = realguest.NewSession(realguest.NewConfig(config.Scenario, vm, runInClient))
	}
	return nil
}

// checkBridgeSubnet keeps the clients' traffic from taking the machine's default route.
func checkBridgeSubnet(name string, guestAddress netip.Addr) error {
	bridge, err := net.InterfaceByName(name)
	if err != nil {
		return err
	}
	addresses, err := bridge.Addrs()
	expected := netip.PrefixFrom(guestAddress, 16).Masked()
	if err == nil && !slices.ContainsFunc(addresses, func(address net.Addr) bool {
		prefix, _ := netip.ParsePrefix(address.String()) // The zero value does not match.
		return prefix.Masked() == expected
	}) {
		return fmt.Errorf("its addresses are %v, and the clients need one in %s", addresses, expected)
	}
	return err
}

// ImportDisk creates a disk from an image in the guest directory, as an operator would.
func (local *Local) ImportDisk(ctx context.Context, config Config, name, imageName string) error {
	output, err := exec.CommandContext(ctx, config.Binary, "disk", "import", name, filepath.Join(config.GuestDirectory, imageName),
		"--controllers="+strings.Join(local.Cluster.Plan.GetControllerAddresses(), ","), "--pki-directory="+local.operatorDirectory).CombinedOutput()
	if err != nil {
		return fmt.Errorf("import disk %s: %w: %s", name, err, bytes.TrimSpace(output))
	}
	return nil
}

// DriveRealGuest implements Machine.
func (local *Local) DriveRealGuest(ctx context.Context, request *benchpb.RealGuestRequest) (*benchpb.RealGuestResponse, error) {
	session, response := local.sessions[request.VmName], &benchpb.RealGuestResponse{}
	if session == nil {
		return nil, fmt.Errorf("the clients of VM %q do not run on this machine", request.VmName)
	}
	switch request.Stage {
	case benchpb.RealGuestStage_REAL_GUEST_STAGE_PREPARE:
		return response, session.Prepare(ctx)
	case benchpb.RealGuestStage_REAL_GUEST_STAGE_START:
		return response, session.Start(ctx)
	case benchpb.RealGuestStage_REAL_GUEST_STAGE_FINISH:
		var windows []realguest.Interval
		for _, window := range request.Windows {
			windows = append(windows, decodeInterval(window))
		}
		result, err := session.Finish(ctx, decodeInterval(request.Measured), windows)
		if err == nil {
			response.ResultJson, err = json.Marshal(result)
		}
		return response, err
	default:
		return nil, fmt.Errorf("stage %s is unknown", request.Stage)
	}
}

func decodeInterval(message *benchpb.WallInterval) realguest.Interval {
	return realguest.Interval{Start: time.Unix(0, message.GetStartUnixNs()), End: time.Unix(0, message.GetEndUnixNs())}
}
