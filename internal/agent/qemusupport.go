package agent

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm/qemu"
)

// qemuProbeInterval bounds the age of a report, since a package upgrade replaces QEMU under a running agent.
const qemuProbeInterval = time.Minute

// qemuSupportReporter keeps the controller's view of this host's QEMU current, once a controller has asked for it.
type qemuSupportReporter struct {
	startOnce sync.Once
	// probeMutex serializes the probes, which share a directory.
	probeMutex sync.Mutex

	mutex sync.Mutex
	// session is the last one that has asked, and support the last result. Both may be nil.
	session *controlSession
	support *apiv1.QemuSupport
}

// sendReport must be called with the mutex held.
func (r *qemuSupportReporter) sendReport() {
	if r.support != nil {
		r.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_QemuSupport{QemuSupport: r.support}})
	}
}

func (a *agent) watchQEMUSupport(session *controlSession) {
	r := &a.qemuSupport
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.session = session
	r.sendReport()
	r.startOnce.Do(func() {
		go func() {
			for ; ; time.Sleep(qemuProbeInterval) {
				a.refreshQEMUSupport(context.Background())
			}
		}()
	})
}

// refreshQEMUSupport reports a change. It does nothing before the first watchQEMUSupport.
func (a *agent) refreshQEMUSupport(ctx context.Context) {
	r := &a.qemuSupport
	r.mutex.Lock()
	isWatched := r.session != nil
	r.mutex.Unlock()
	if !isWatched {
		return
	}
	r.probeMutex.Lock()
	defer r.probeMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	a.priority.WaitForPauses()
	directory := filepath.Join(a.runtime.path, "probe")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		a.logger.Warn("cannot probe QEMU, so the last report remains", "error", err)
		return
	}
	support := qemu.ProbeSupport(ctx, newDriversConfig(a.config).QEMU, directory)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ctx.Err() == nil && !proto.Equal(support, r.support) {
		r.support = support
		r.sendReport()
	}
}
