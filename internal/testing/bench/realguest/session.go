// Package realguest drives the workload of a Linux guest over its network, and
// measures it as an outside client. The guest's side is test/qemu/guest/benchguest.
package realguest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/scenario"
)

const (
	echoPort    = 7
	controlPort = 9
	dialTimeout = 3 * time.Second
	retryDelay  = 200 * time.Millisecond
)

// Config describes one guest.
type Config struct {
	Address netip.Addr
	Group   scenario.Group
	Seed    uint32
	// RunInClient calls its argument in the network namespace from which Address is reachable.
	RunInClient func(run func() error) error
}

// NewConfig returns the Config of a VM of planned.
func NewConfig(planned *scenario.Scenario, vm scenario.VM, runInClient func(func() error) error) Config {
	return Config{Address: vm.Address, Group: planned.GetGroup(vm.Group), Seed: uint32(vm.Seed), RunInClient: runInClient}
}

// Checks is the verdict on a guest's disks and memory.
type Checks struct {
	CheckedCount           uint64 `json:"requests_checked"`
	IOErrorCount           uint64 `json:"io_errors"`
	StaleReadCount         uint64 `json:"stale_reads"`
	LostWriteCount         uint64 `json:"lost_writes"`
	MissingCompletionCount uint64 `json:"missing_completions"`
	MemoryMismatchCount    uint64 `json:"memory_mismatches"`
	// Example describes the first wrong block.
	Example string `json:"example"`
}

// GetViolations returns the counts by kind.
func (checks Checks) GetViolations() check.Violations {
	return check.Violations{
		check.StaleRead: checks.StaleReadCount, check.LostWrite: checks.LostWriteCount,
		check.MissingCompletion: checks.MissingCompletionCount, check.MemoryMismatch: checks.MemoryMismatchCount,
	}
}

// Result is the outcome of a Session.
type Result struct {
	Checks      Checks
	Measurement Measurement
}

// workload is a load in the guest, together with its clients.
type workload interface {
	prepare(ctx context.Context) error
	// start starts the clients, which run until finish or until lifetime ends.
	start(ctx, lifetime context.Context) error
	finish(ctx context.Context) (*recording, Checks, error)
}

// Session is the run of one guest. Prepare, Start and Finish are called in that order,
// and each has no further effect once it has succeeded. It is safe for concurrent use.
type Session struct {
	workload    workload
	requestRate float64
	lifetime    context.Context
	cancel      context.CancelFunc

	mutex                 sync.Mutex
	isPrepared, isStarted bool
	result                *Result
}

// NewSession returns a Session that the caller must close.
func NewSession(config Config) *Session {
	session := &Session{workload: &echoWorkload{Config: config}, requestRate: config.Group.Client.RequestRate}
	if config.Group.Client.Script != "" {
		session.workload = &databaseWorkload{Config: config}
	}
	session.lifetime, session.cancel = context.WithCancel(context.Background())
	return session
}

// Close ends the clients.
func (session *Session) Close() { session.cancel() }

// Prepare waits until the guest has booted, and fills its memory or creates its database.
func (session *Session) Prepare(ctx context.Context) (err error) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if !session.isPrepared {
		err = session.workload.prepare(ctx)
		session.isPrepared = err == nil
	}
	return err
}

// Start starts the load and the clients.
func (session *Session) Start(ctx context.Context) (err error) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if !session.isStarted {
		err = session.workload.start(ctx, session.lifetime)
		session.isStarted = err == nil
	}
	return err
}

// Finish stops the clients, has the guest check its data, and evaluates the clients' records.
func (session *Session) Finish(ctx context.Context, measured Interval, windows []Interval) (*Result, error) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if !session.isStarted {
		return nil, errNotStarted
	}
	if session.result == nil {
		stopTime := time.Now()
		recorded, checks, err := session.workload.finish(ctx)
		if err != nil {
			return nil, err
		}
		recorded.addBacklog(session.requestRate, stopTime)
		session.result = &Result{checks, recorded.evaluate(measured, windows)}
	}
	return session.result, nil
}

var errNotStarted = errors.New("the guest's clients were not started")

func (config *Config) dialGuest(ctx context.Context, protocol string, port uint16) (connection net.Conn, err error) {
	// An IP address is dialed on the calling thread, and so in its namespace.
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	address := netip.AddrPortFrom(config.Address, port).String()
	for {
		err = config.RunInClient(func() (err error) {
			connection, err = dialer.DialContext(ctx, protocol, address)
			return err
		})
		if err == nil || clock.Sleep(ctx, retryDelay) != nil {
			return connection, err
		}
	}
}

// runCommand sends a command of the guest's control program, and decodes the reply into result, which may be nil.
func (config *Config) runCommand(ctx context.Context, result any, words ...any) error {
	connection, err := config.dialGuest(ctx, "tcp4", controlPort)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if _, err := fmt.Fprintln(connection, words...); err != nil {
		return fmt.Errorf("%s: %w", words[0], err)
	}
	reply, err := io.ReadAll(io.LimitReader(connection, 1<<16))
	if err != nil {
		return fmt.Errorf("%s: %w", words[0], cmp.Or(context.Cause(ctx), err))
	}
	if json.Unmarshal(reply, &result) != nil {
		return fmt.Errorf("%s: the guest has replied %q", words[0], reply)
	}
	return nil
}
