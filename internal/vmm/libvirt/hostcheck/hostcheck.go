// Package hostcheck says what a host still lacks for VMs that libvirt owns.
package hostcheck

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/libvirt/hostapi"
	"drainless/internal/vmm/libvirt/leaseserver"
)

const configDirectory = "/etc/libvirt"

// Result is the outcome of one check.
type Result struct {
	Name string `json:"name"`
	// Problem and Remedy are empty if the check has passed.
	Problem string `json:"problem"`
	Remedy  string `json:"remedy"`
}

// Run needs root, and changes nothing.
func Run(ctx context.Context) (results []Result) {
	addResult := func(name string, err error, remedy string) {
		result := Result{Name: name}
		if err != nil {
			result.Problem, result.Remedy = err.Error(), remedy
		}
		results = append(results, result)
	}
	for _, setting := range [][3]string{{"qemu.conf", "lock_manager", `"lockd"`}, {"qemu-lockd.conf", "auto_disk_leases", "0"}, {"qemu-lockd.conf", "require_lease_for_disks", "0"}} {
		path := filepath.Join(configDirectory, setting[0])
		addResult(setting[1], checkSetting(path, setting[1], setting[2]), fmt.Sprintf("set %s = %s in %s, and restart libvirtd", setting[1], setting[2], path))
	}
	hookPath := filepath.Join(configDirectory, "hooks/qemu.d/drainless")
	hookErr := os.NewSyscallError("execute "+hookPath, unix.Access(hookPath, unix.X_OK))
	if hookErr == nil {
		hookErr = daemon.CheckHook(ctx, "check")
	}
	addResult("hook", hookErr, "install the package drainless-libvirt, and restart libvirtd")
	addResult("lease server", leaseserver.Identify(leaseserver.SocketPath), "mask virtlockd.socket and virtlockd.service, and start drainless-lease.service")
	_, versionErr := daemon.CheckVersions(ctx)
	addResult("libvirt", versionErr, "install and start libvirtd of Debian 13 or later")
	addResult("agent", hostapi.Call(ctx, hostapi.SocketPath, hostapi.Request{Operation: hostapi.Ping}), "set libvirt-uri and any setting that the problem names in the agent's settings, and restart drainless-host.service")
	return results
}

// checkSetting takes the first assignment, as libvirt does.
func checkSetting(path, name, expected string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	match := regexp.MustCompile(`(?m)^[ \t]*` + name + `[ \t]*=[ \t]*([^\s#]*)`).FindSubmatch(contents)
	if match == nil {
		return fmt.Errorf("%s does not set it", path)
	} else if string(match[1]) != expected {
		return fmt.Errorf("it is %.100s, expected %s", match[1], expected)
	}
	return nil
}
