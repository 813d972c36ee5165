package replacement

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"drainless/internal/platform/listeners"
)

const (
	// PreparationTimeout bounds the time from the request to Ready.
	PreparationTimeout = 30 * time.Second
	// transferTimeout bounds the time for which a successor can keep the devices suspended.
	transferTimeout  = time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

// Agent is the predecessor's agent.
type Agent interface {
	GetOffer() Offer
	// Suspend stops the agent's state machines and the devices whose connections it returns.
	Suspend(ctx context.Context) (Suspension, error)
}

// Suspension is a suspended Agent. Exactly one of Resume and Abandon ends it.
type Suspension interface {
	ListDisks() []Disk
	Resume()
	// Abandon stops every access to the runtime directory and to guest memory, and returns the directory's lock.
	Abandon() (lockFD int)
}

// Server answers the processes that ask to replace an agent, one at a time.
type Server struct {
	Agent  Agent
	Logger *slog.Logger
	OnStep StepHook
}

// Listen opens the socket in runtimeDirectory, whose lock the caller has.
func Listen(runtimeDirectory string) (*net.UnixListener, error) {
	address := getSocketAddress(runtimeDirectory)
	if err := os.Remove(address.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return net.ListenUnix(address.Net, address)
}

// Serve returns when ctx ends. A replacement that reaches its commit point ends the process.
func (s Server) Serve(ctx context.Context, listener *net.UnixListener) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for ctx.Err() == nil {
		socket, err := listener.AcceptUnix()
		if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		l, err := newLink(socket)
		if err == nil {
			err = s.passToSuccessor(ctx, l)
			l.refuseSuccessor(err)
		}
		s.Logger.Warn("a replacement has failed, and this agent serves on", "error", err)
	}
}

// refuseSuccessor kills a silent successor, whose duplicates would keep the sockets open beyond a crash of this process.
func (l *link) refuseSuccessor(cause error) {
	defer l.close()
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		_ = l.peer.Kill() // It fails only if the process has exited.
		return
	}
	_ = l.socket.SetDeadline(time.Now().Add(transferTimeout))
	_ = l.sendMessage(message{Kind: kindRefusal, Reason: "the running agent has refused: " + cause.Error()}) // The successor may have exited.
}

// passToSuccessor returns only with an error, and with the agent serving.
func (s Server) passToSuccessor(ctx context.Context, l *link) error {
	if err := s.prepareSuccessor(l); err != nil {
		return err
	}
	s.Logger.Info("passing the guests to a new agent", "pid", l.peerPID)
	suspension, err := s.Agent.Suspend(ctx)
	if err != nil {
		return err
	}
	s.OnStep.reachStep(StepSuspended)
	if err := l.sendDisks(suspension.ListDisks()); err != nil {
		suspension.Resume()
		return err
	}
	if _, err := daemon.SdNotify(false, fmt.Sprint("MAINPID=", l.peerPID)); err != nil {
		suspension.Resume()
		return fmt.Errorf("notify the service manager: %w", err)
	}
	lockFD, exitCode := suspension.Abandon(), 0
	s.OnStep.reachStep(StepAbandoned)
	if l.socket.SetDeadline(time.Time{}) != nil || l.sendMessage(message{Kind: kindLock}, lockFD) != nil {
		exitCode = 1 // The successor has died, and the next agent finds what a crash leaves.
	}
	s.OnStep.reachStep(StepPassed)
	syscall.Exit(exitCode)
	panic("the process has not exited")
}

func (s Server) prepareSuccessor(l *link) error {
	if err := l.socket.SetDeadline(time.Now().Add(PreparationTimeout)); err != nil {
		return err
	}
	request, _, err := l.receiveMessage(kindRequest)
	switch {
	case err != nil:
		return err
	case request.Version != ProtocolVersion:
		return fmt.Errorf("the new agent has version %d of the replacement protocol, expected %d; restart the agent instead", request.Version, ProtocolVersion)
	case request.IsSupervised != isSupervised():
		return fmt.Errorf("only one of the two agents has $%s; use 'systemctl reload' for an agent of the packaged unit, or restart it", notifySocketVariable)
	}
	addresses, fds, err := listeners.Export()
	if err == nil {
		err = l.sendMessage(message{Kind: kindOffer, Offer: new(s.Agent.GetOffer()), ListenAddresses: addresses}, fds...)
	}
	if closeFDs(fds); err != nil {
		return err
	}
	s.OnStep.reachStep(StepOffered)
	_, _, err = l.receiveMessage(kindReady)
	return err
}

func (l *link) sendDisks(disks []Disk) error {
	if err := l.socket.SetDeadline(time.Now().Add(transferTimeout)); err != nil {
		return err
	}
	for index := range disks {
		if err := l.sendMessage(message{Kind: kindDisk, Disk: &disks[index]}, disks[index].FDs...); err != nil {
			return err
		}
	}
	if err := l.sendMessage(message{Kind: kindEnd}); err != nil {
		return err
	}
	_, _, err := l.receiveMessage(kindReceived)
	return err
}
