package randomized

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
)

const (
	maxFaultGap      = 3 * time.Second
	maxFaultDuration = 3 * time.Second
	// A long fault outlasts the timeout after which a silent node is disconnected.
	maxLongFaultDuration = 9 * time.Second
	maxRebootDelay       = 3 * time.Second
	maxBootTime          = time.Second
)

// injectFaults causes one fault at a time, and leaves every node up.
func (r *run) injectFaults(ctx context.Context, random *rand.Rand) {
	for clock.Sleep(ctx, drawDuration(random, maxFaultGap)) == nil {
		node := drawItem(random, r.GetNodes(drawItem(random, pki.RoleHost, pki.RoleHost, pki.RoleStore, pki.RoleController))...)
		duration := drawDuration(random, drawItem(random, maxFaultDuration, maxFaultDuration, maxFaultDuration, maxLongFaultDuration))
		kind, isConfirmed := drawItem(random, "crash", "freeze", "power loss"), random.IntN(2) == 0
		if kind == "power loss" && node.Role != pki.RoleHost {
			kind = "crash"
		}
		r.nodeLocks[node.Name].Lock()
		r.recordEvent(kind, "fault: %s of %s for %s", kind, node.Name, duration)
		switch kind {
		case "crash":
			node.Kill()
		case "freeze":
			assert.NoError(r.t, node.Signal(syscall.SIGSTOP))
		default:
			killed := r.powerOffHost(node)
			r.mutex.Lock()
			r.killedGuests = append(r.killedGuests, killed...)
			r.mutex.Unlock()
		}
		time.Sleep(duration / 2)
		if kind == "power loss" && isConfirmed {
			// It is refused if the leader has not noticed the loss yet.
			_, err := r.Operator.ConfirmHostDown(r.t.Context(), &apiv1.ConfirmHostDownRequest{Name: node.Name})
			r.recordEvent("confirm-down", "confirm-down of %s: %v", node.Name, err)
		}
		time.Sleep(duration / 2)
		assert.NoError(r.t, node.Signal(syscall.SIGCONT))
		assert.NoError(r.t, node.Start(r.t.Context()))
		r.nodeLocks[node.Name].Unlock()
	}
}

// powerOffHost returns the guests that it has killed.
func (r *run) powerOffHost(host *cluster.Node) []guest {
	host.Kill()
	killed := slices.DeleteFunc(r.listGuests(), func(g guest) bool { return g.host != host.Name })
	assert.NoError(r.t, host.PowerOff())
	return killed
}

func (r *run) listOrderFiles(extension string) []string {
	paths, _ := filepath.Glob(filepath.Join(r.orderDirectory, "*."+extension)) // The pattern is valid.
	return paths
}

// hasPendingReboots reports whether a hook runs, or a reboot that one has ordered is not over.
func (r *run) hasPendingReboots() bool {
	return slices.ContainsFunc(r.listOrderFiles("pid"), func(path string) bool {
		arguments, _ := os.ReadFile("/proc/" + strings.TrimSuffix(filepath.Base(path), ".pid") + "/cmdline") // It fails once the hook has exited.
		return len(arguments) > 0
	}) || len(r.listOrderFiles("reboot")) > 0
}

// executeReboots carries out each order of a hook after a delay.
func (r *run) executeReboots(ctx context.Context, random *rand.Rand) {
	var reboots sync.WaitGroup
	defer reboots.Wait()
	seenPaths := map[string]bool{}
	for clock.Sleep(ctx, pollInterval/10) == nil {
		for _, path := range r.listOrderFiles("reboot") {
			if !seenPaths[path] {
				seenPaths[path] = true
				delay, bootTime := drawDuration(random, maxRebootDelay), drawDuration(random, maxBootTime)
				reboots.Go(func() {
					time.Sleep(delay)
					r.rebootHost(path, bootTime)
					assert.NoError(r.t, os.Remove(path))
				})
			}
		}
	}
}

// rebootHost does nothing if the boot that received the order has ended.
func (r *run) rebootHost(orderPath string, bootTime time.Duration) {
	name, _, _ := strings.Cut(filepath.Base(orderPath), ".")
	r.nodeLocks[name].Lock()
	defer r.nodeLocks[name].Unlock()
	host := r.GetNode(name)
	orderedBoot, err := os.ReadFile(orderPath)
	assert.NoError(r.t, err)
	if currentBoot, _ := os.ReadFile(filepath.Join(host.RuntimeDirectory, "boot")); bytes.Equal(currentBoot, orderedBoot) {
		r.recordEvent("reboots", "a hook reboots %s, with the guests %v", name, r.powerOffHost(host))
		time.Sleep(bootTime)
		assert.NoError(r.t, host.Start(r.t.Context()))
	}
}
