package socketholder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/launcher"
)

const (
	controlSocketName = "socket-holder.sock"
	// replyTimeout is the silence after which a holder is killed, since it could keep a running guest from its disks.
	replyTimeout = 3 * time.Second
)

// DomainConfig describes the holder of a domain that libvirt owns.
type DomainConfig struct {
	// Directory is the instance's.
	Directory string
	// PID is that of QEMU.
	PID int
	// SocketsByLink maps each path to which QEMU connects to the agent's socket.
	SocketsByLink map[string]string
	// DaemonPIDPath is libvirtd's pid file.
	DaemonPIDPath string
}

func (c *DomainConfig) getPIDPath() string { return filepath.Join(c.Directory, "socket-holder.pid") }

// GetHolderPath returns the holder's socket for the agent's socket at agentPath.
func GetHolderPath(agentPath string) string { return agentPath + ".held" }

// Client is the agent's connection to a domain's holder. It is safe for concurrent use. Any failure ends
// the holder, and closes Done.
type Client struct {
	pidPath string
	socket  *net.UnixConn
	// statusMutex allows one request for a status at a time.
	statusMutex sync.Mutex
	statuses    chan Status
	done        chan struct{}
}

// Connect starts the holder unless it exists. vmm is a pidfd of QEMU. Afterwards the holder changes no link until the Client's end.
func Connect(ctx context.Context, config DomainConfig, vmm *os.File) (*Client, error) {
	socket, err := dialHolder(config.Directory)
	if err != nil {
		if err = startDomainHolder(ctx, config, vmm); err == nil {
			socket, err = dialHolder(config.Directory)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("start the holder of the disks' sockets: %w", err)
	}
	c := &Client{pidPath: config.getPIDPath(), socket: socket, statuses: make(chan Status, 1), done: make(chan struct{})}
	go c.readStatuses()
	if _, err := c.GetStatus(); err != nil {
		return nil, err
	}
	return c, nil
}

func dialHolder(directory string) (socket *net.UnixConn, err error) {
	err = process.UseSocketPath(directory, controlSocketName, func(path string) error {
		socket, err = net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: path})
		return err
	})
	return socket, err
}

func startDomainHolder(ctx context.Context, config DomainConfig, vmm *os.File) error {
	control, err := replaceListener(filepath.Join(config.Directory, controlSocketName), unix.SOCK_SEQPACKET)
	if err != nil {
		return err
	}
	defer control.Close()
	files := listInheritedFiles(control, vmm)
	for _, agentPath := range config.SocketsByLink {
		listener, err := replaceListener(GetHolderPath(agentPath), unix.SOCK_STREAM)
		if err != nil {
			return err
		}
		defer listener.Close()
		if err := os.Chmod(GetHolderPath(agentPath), 0o666); err != nil { // The holder checks its peer.
			return err
		}
		files = append(files, listener)
	}
	encodedConfig, err := json.Marshal(config)
	if err != nil {
		return err
	}
	return launcher.Start(ctx, newCommand(domainHolderName, string(encodedConfig)), files)
}

func replaceListener(path string, socketType int) (*os.File, error) {
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	return process.Listen(filepath.Dir(path), filepath.Base(path), socketType)
}

func (c *Client) readStatuses() {
	defer close(c.done)
	defer c.socket.Close()
	decoder := json.NewDecoder(c.socket)
	for status := (Status{}); decoder.Decode(&status) == nil; {
		select {
		case c.statuses <- status:
		default:
		}
	}
}

// Done is closed after Close, and after the end of the holder.
func (c *Client) Done() <-chan struct{} { return c.done }

// Close leaves the holder as the end of the agent would.
func (c *Client) Close() { c.socket.Close() }

func (c *Client) killHolder() {
	_ = process.SignalRecorded(c.pidPath, unix.SIGKILL) // The next Client tries again.
	c.Close()
}

// send does not wait for the holder.
func (c *Client) send(next operation, rights []byte) (err error) {
	raw, rawErr := c.socket.SyscallConn()
	if rawErr == nil {
		rawErr = raw.Control(func(descriptor uintptr) {
			err = unix.Sendmsg(int(descriptor), []byte{byte(next)}, rights, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		})
	}
	if err != nil {
		go c.killHolder()
	}
	return errors.Join(rawErr, err)
}

func (c *Client) sendSocket(next operation, socket syscall.Conn) (err error) {
	raw, rawErr := socket.SyscallConn()
	if rawErr == nil {
		rawErr = raw.Control(func(descriptor uintptr) { err = c.send(next, unix.UnixRights(int(descriptor))) })
	}
	return errors.Join(rawErr, err)
}

// ShareConnection gives the holder a duplicate of a connection that the agent serves.
func (c *Client) ShareConnection(socket syscall.Conn) { _ = c.sendSocket(operationShare, socket) }

// ServeInert makes the holder serve a connection from which the agent has read nothing.
func (c *Client) ServeInert(socket syscall.Conn) error { return c.sendSocket(operationServe, socket) }

// Pause follows a stop of the vCPUs.
func (c *Client) Pause() { _ = c.send(operationPause, nil) }

// HandOver is Pause for a guest that may run elsewhere. Until Resume, a message of QEMU ends no connection.
func (c *Client) HandOver() { _ = c.send(operationHandOver, nil) }

// Resume precedes a start of the vCPUs, or follows it. QEMU then reconnects each disk that the agent does not serve.
func (c *Client) Resume() { _ = c.send(operationResume, nil) }

// GetStatus follows all earlier operations.
func (c *Client) GetStatus() (Status, error) {
	c.statusMutex.Lock()
	defer c.statusMutex.Unlock()
	_ = c.send(operationGetStatus, nil)
	select {
	case status := <-c.statuses:
		return status, nil
	case <-c.done:
		return Status{}, errors.New("the holder of the disks' sockets has ended")
	case <-time.After(replyTimeout):
		c.killHolder()
		return Status{}, fmt.Errorf("the holder of the disks' sockets has not answered within %s", replyTimeout)
	}
}
