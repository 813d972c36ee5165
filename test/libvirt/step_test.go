//go:build libvirt

package libvirt

import (
	"flag"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/testing/fault"
	"drainless/internal/vmm/libvirt/domainxml"
)

// A step is a type of vhost-user message that an agent has read, or a call from libvirt before or after its effect.

var stepFilter = flag.String("step", "", "inject faults only at the steps whose names contain this text")

// stepInjector holds the agent of one host at the first occurrence of one step.
type stepInjector struct {
	mutex     sync.Mutex
	seenSteps map[string]bool
	target    string
	onTarget  func()
}

func (h *host) subscribeSteps() *stepInjector {
	s, directory := &stepInjector{seenSteps: map[string]bool{}}, h.getPath(domainxml.SocketDirectory)
	require.NoError(h.t, fault.SubscribeReplacementSteps(h.t.Context(), directory, func(step string) {
		s.mutex.Lock()
		onTarget, isTarget := s.onTarget, step == s.target
		if s.seenSteps[step] = true; isTarget {
			s.target = ""
		}
		s.mutex.Unlock()
		if isTarget {
			onTarget()
		}
	}))
	require.NoError(h.t, os.Chmod(directory+"/replacement-steps.sock", 0o666))
	return s
}

// setTarget returns the steps since the previous call, and whether its target was reached.
func (s *stepInjector) setTarget(step string, onTarget func()) (seenSteps []string, wasReached bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seenSteps, wasReached = slices.Sorted(maps.Keys(s.seenSteps)), s.target == ""
	s.seenSteps, s.target, s.onTarget = map[string]bool{}, step, onTarget
	return seenSteps, wasReached
}

// agentFaults call release when the agent may go on, and return once it is healthy.
var agentFaults = map[string]func(d *domain, h *host, release func()){
	"kill": func(d *domain, h *host, release func()) {
		h.agent.Kill()
		release()
		assert.NoError(d.T, h.agent.Start(d.Context))
	},
	"freeze": func(d *domain, h *host, release func()) {
		assert.NoError(d.T, h.agent.Signal(syscall.SIGSTOP))
		release()
		time.Sleep(*faultDuration)
		assert.NoError(d.T, h.agent.Signal(syscall.SIGCONT))
	},
	"reload": func(d *domain, h *host, release func()) {
		time.AfterFunc(noticeDelay/2, release)
		if err := h.agent.Replace(d.Context); err != nil {
			d.T.Log("the agent has refused the reload: ", err)
		}
	},
}

// stepOperation begins and ends with a running guest. Only run has faults, and may fail.
type stepOperation struct {
	name                 string
	isOnDestination      bool
	prepare, run, finish func(d *domain)
}

func (d *domain) tryCommand(arguments ...string) {
	if output, err := d.host.tryVirsh(arguments...); err != nil {
		d.T.Logf("virsh %s has failed: %q", arguments[0], output[max(0, len(output)-200):])
	}
}

// startUnlessRunning repeats the start, which needs the controller to have seen the end of the previous one.
func (d *domain) startUnlessRunning() {
	d.WaitUntil("the guest runs", func() bool {
		state := d.host.runVirsh("domstate", d.name)
		if state == "shut off" {
			d.tryCommand("start", d.name)
		}
		return state == "running" && d.GetVM(d.name).State == stateRunning
	})
}

func listStepOperations() []stepOperation {
	doNothing, start := func(*domain) {}, func(d *domain) { d.tryCommand("start", d.name) }
	migrate := func(d *domain) { d.tryCommand(d.listMigrateArguments(d.getOtherHost().getURI())...) }
	findGuest := func(d *domain) { d.waitForOutcome(faultCase{}) }
	return []stepOperation{
		{"start", false, func(d *domain) { d.host.runVirsh("destroy", d.name) }, start, (*domain).startUnlessRunning},
		{"save", false, doNothing, func(d *domain) { d.tryCommand("managedsave", d.name) }, (*domain).startUnlessRunning},
		{"restore", false, (*domain).saveDomain, start, (*domain).startUnlessRunning},
		{"source", false, doNothing, migrate, findGuest},
		{"destination", true, doNothing, migrate, findGuest},
	}
}

func TestAnAgentsFaultAtEachStep(t *testing.T) {
	if testing.Short() {
		t.Skip("it has hundreds of cases")
	}
	t.Parallel()
	for _, operation := range listStepOperations() {
		for name, inject := range agentFaults {
			t.Run(operation.name+"-"+name, func(t *testing.T) {
				t.Parallel()
				startCluster(t, 2, "testhooks").runStepFaults(operation, inject)
			})
		}
	}
}

func (c *testCluster) runStepFaults(operation stepOperation, inject func(*domain, *host, func())) {
	injectors := map[*host]*stepInjector{c.hosts[0]: c.hosts[0].subscribeSteps(), c.hosts[1]: c.hosts[1].subscribeSteps()}
	d, checkGuest := c.startStepGuest(operation.name != "start")
	imageID := ""
	runOnce := func(step string) (seenSteps []string, wasReached bool) {
		imageID = d.waitForImageID(imageID)
		operation.prepare(d)
		h := d.host
		if operation.isOnDestination {
			h = d.getOtherHost()
		}
		repaired := make(chan struct{})
		injectors[h].setTarget(step, func() {
			released := make(chan struct{})
			go func() {
				defer close(repaired)
				inject(d, h, func() { close(released) })
			}()
			<-released
		})
		operation.run(d)
		if seenSteps, wasReached = injectors[h].setTarget("", nil); wasReached && step != "" {
			d.WaitForSignal("the fault has ended", repaired)
		}
		h.waitUntilReady()
		operation.finish(d)
		checkGuest()
		// Each start of the vCPUs brings a new id, for which a save must wait.
		imageID = d.waitForImageID("")
		d.host.runVirsh("suspend", d.name)
		d.host.runVirsh("resume", d.name)
		return seenSteps, wasReached
	}
	steps, _ := runOnce("")
	steps = slices.DeleteFunc(steps, func(step string) bool { return !strings.Contains(step, *stepFilter) })
	reachedCount := 0
	for _, step := range steps {
		c.T.Log(step)
		if _, wasReached := runOnce(step); wasReached {
			reachedCount++
		}
	}
	require.Greater(c.T, reachedCount, len(steps)/2)
}

// startStepGuest starts a Linux guest with fio, or one that stays in its firmware.
func (c *testCluster) startStepGuest(hasLinux bool) (d *domain, checkGuest func()) {
	if !hasLinux {
		d = c.createIdleDomain("database")
		d.host.runVirsh("start", d.name)
		return d, func() {}
	}
	d = c.createDomain("database")
	d.boot()
	d.startFio(1)
	bootID := d.getBootID()
	return d, func() {
		require.Equal(c.T, bootID, d.getBootID())
		d.waitForPass()
	}
}
