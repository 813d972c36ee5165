//go:build libvirt

package libvirt

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const observerPath = "/var/guest/observer.sock"

// observer has a monitor of each QEMU, so it knows when vCPUs run without asking libvirt or an agent.
type observer struct {
	t     *testing.T
	mutex sync.Mutex
	// processes is in the order of their starts.
	processes []*qemuProcess
	// onCopy is called once, when a source has begun to send its memory.
	onCopy func()
	// onResume is called once, when a process reports that it runs.
	onResume func()
}

type qemuProcess struct {
	host                 *host
	monitor              net.Conn
	domainName           string
	isRunning, hasExited bool
	// firstRunTime and lastRunTime are zero unless it has run. Both are from QEMU's events where there is one.
	firstRunTime, lastRunTime time.Time
	// migratedTime is when its migration has completed.
	migratedTime time.Time
}

type monitorMessage struct {
	Event     string
	Timestamp struct{ Seconds, Microseconds int64 }
	Data      struct{ Status string }
	Return    struct {
		Name    string
		Running bool
	}
}

func newObserver(t *testing.T) *observer {
	o := &observer{t: t}
	t.Cleanup(o.checkExclusion)
	return o
}

func (o *observer) listen(h *host) {
	path := filepath.Join(h.directory, observerPath)
	listener, err := net.Listen("unix", path)
	require.NoError(o.t, err)
	require.NoError(o.t, os.Chmod(path, 0o777))
	o.t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			p := &qemuProcess{host: h, monitor: conn}
			o.update(func() { o.processes = append(o.processes, p) })
			go o.watchProcess(p, conn)
		}
	}()
}

func (o *observer) update(change func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	change()
}

func (o *observer) watchProcess(p *qemuProcess, conn net.Conn) {
	defer conn.Close()
	defer o.update(func() { p.isRunning, p.hasExited = false, true })
	decoder := json.NewDecoder(conn)
	var greeting any
	if decoder.Decode(&greeting) != nil {
		return
	}
	fmt.Fprint(conn, `{"execute":"qmp_capabilities"}{"execute":"query-name"}{"execute":"query-status"}`)
	for {
		var message monitorMessage
		if decoder.Decode(&message) != nil {
			return
		}
		eventTime := time.Now()
		if message.Event != "" {
			eventTime = time.Unix(message.Timestamp.Seconds, message.Timestamp.Microseconds*1000)
		}
		o.update(func() {
			switch {
			case message.Return.Name != "":
				p.domainName = message.Return.Name
			case message.Event == "RESUME" || message.Return.Running:
				if p.isRunning, p.lastRunTime = true, eventTime; p.firstRunTime.IsZero() {
					p.firstRunTime = eventTime
				}
				if o.onResume != nil {
					o.onResume()
					o.onResume = nil
				}
			case message.Event == "STOP":
				p.isRunning, p.lastRunTime = false, eventTime
			case message.Event == "MIGRATION" && message.Data.Status == "completed":
				p.migratedTime = eventTime
			case message.Event == "MIGRATION" && message.Data.Status == "active" && !p.firstRunTime.IsZero() && o.onCopy != nil:
				go o.onCopy()
				o.onCopy = nil
			}
		})
	}
}

// listProcesses returns copies of the live processes of a domain.
func (o *observer) listProcesses(domainName string) (processes []qemuProcess) {
	o.update(func() {
		for _, p := range o.processes {
			if !p.hasExited && (p.domainName == domainName || p.domainName == "") {
				processes = append(processes, *p)
			}
		}
	})
	return processes
}

// checkExclusion is P4: once a process has run, no earlier one of its domain runs.
func (o *observer) checkExclusion() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, p := range o.processes {
		if p.isRunning {
			p.lastRunTime = time.Now()
		}
	}
	for index, p := range o.processes {
		for _, other := range o.processes[:index] {
			if other.domainName == p.domainName && !p.firstRunTime.IsZero() && !other.firstRunTime.IsZero() {
				assert.True(o.t, other.lastRunTime.Before(p.firstRunTime), "%s ran on %s until %s, and on %s from %s", p.domainName, other.host.name, other.lastRunTime, p.host.name, p.firstRunTime)
			}
		}
	}
}
