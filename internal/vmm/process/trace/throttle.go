package trace

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/launcher"
)

// journal/decisions/qemu-throttle.md compares this mechanism with others.
const (
	// Period is the time from the start of one stop to that of the next.
	Period = 15 * time.Millisecond
	// The helper exits once it has had no renewal for leaseTime.
	leaseTime       = time.Second
	renewalInterval = leaseTime / 10
	// The kernel kills a helper that has not finished a period within maxPeriodTime, which resumes the threads.
	maxPeriodTime = 100 * time.Millisecond
)

// Throttle stops threads of another process for a fraction of each Period. A helper process does
// that, so the threads run freely soon after the caller or the helper is frozen or killed.
type Throttle struct {
	// fraction has the bits of a float64.
	fraction atomic.Uint64
	changed  chan struct{}
	cancel   context.CancelFunc
	// ended is closed when err is set and no helper is left.
	ended chan struct{}
	err   error
}

// StartThrottle throttles the threads threadIDs of process pid by fraction, which is below 1, until Stop.
func StartThrottle(pid int, threadIDs []int, fraction float64) *Throttle {
	ctx, cancel := context.WithCancel(context.Background())
	t := &Throttle{changed: make(chan struct{}, 1), cancel: cancel, ended: make(chan struct{})}
	t.SetFraction(fraction)
	arguments := []string{helperName}
	for _, id := range append([]int{pid}, threadIDs...) {
		arguments = append(arguments, strconv.Itoa(id))
	}
	go func() {
		defer close(t.ended)
		for ctx.Err() == nil && t.err == nil {
			t.err = t.runHelper(ctx, arguments)
		}
	}()
	return t
}

// SetFraction applies from the next period on.
func (t *Throttle) SetFraction(fraction float64) {
	t.fraction.Store(math.Float64bits(fraction))
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

// GetError returns why the threads cannot be throttled, or nil. It may be called on nil.
func (t *Throttle) GetError() error {
	if t == nil {
		return nil
	}
	select {
	case <-t.ended:
		return t.err
	default:
		return nil
	}
}

// Stop returns once the threads run freely. It may be repeated, and called on nil.
func (t *Throttle) Stop() {
	if t != nil {
		t.cancel()
		<-t.ended
	}
}

// runHelper renews the lease of one helper until it has exited. It returns nil if another may succeed.
func (t *Throttle) runHelper(ctx context.Context, arguments []string) error {
	socket, err := startHelper(context.WithoutCancel(ctx), arguments)
	if err != nil {
		return fmt.Errorf("start the throttle's process: %w", err)
	}
	defer socket.Close()
	exited := make(chan []byte)
	go func() { exited <- readExitMessage(socket) }()
	renewals := time.NewTicker(renewalInterval)
	defer renewals.Stop()
	for stopped := ctx.Done(); ; {
		_ = sendRenewal(socket, math.Float64frombits(t.fraction.Load())) // The read reports the exit.
		select {
		case <-renewals.C:
		case <-t.changed:
		case <-stopped:
			stopped, _ = nil, socket.CloseWrite()
		case message := <-exited:
			if len(message) > 0 {
				return errors.New(string(message))
			}
			return nil
		}
	}
}

func sendRenewal(socket *net.UnixConn, fraction float64) error {
	return binary.Write(socket, binary.NativeEndian, fraction)
}

func readExitMessage(socket *net.UnixConn) []byte {
	message, _ := io.ReadAll(socket) // An exit with an unread renewal resets the connection.
	return message
}

func startHelper(ctx context.Context, arguments []string) (*net.UnixConn, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	local, remote := os.NewFile(uintptr(descriptors[0]), "throttle"), os.NewFile(uintptr(descriptors[1]), "helper")
	defer local.Close()
	defer remote.Close()
	command := launcher.Command{Executable: "/proc/self/exe", Arguments: arguments, Environment: []string{"GOMAXPROCS=2"}}
	if err := launcher.Start(ctx, command, []*os.File{remote}); err != nil {
		return nil, err
	}
	socket, err := net.FileConn(local)
	if err != nil {
		return nil, err
	}
	return socket.(*net.UnixConn), nil
}
