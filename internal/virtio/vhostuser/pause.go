package vhostuser

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Pause is a period in which a back end reads and handles no message of a front end.
type Pause struct {
	backend *Backend
	// parked receives the connection once its goroutine waits for resumed.
	parked  chan *connection
	resumed chan struct{}
	// connection is nil if no front end is connected.
	connection *connection
}

// Pause returns once the current message has been answered. The device runs on.
// Pauses of one back end must not overlap.
func (b *Backend) Pause(ctx context.Context) (*Pause, error) {
	p := &Pause{backend: b, parked: make(chan *connection, 1), resumed: make(chan struct{})}
	b.pauseMutex.Lock()
	b.pause = p
	disconnected := b.disconnected
	if disconnected != nil {
		_ = b.socket.Load().SetReadDeadline(time.Unix(1, 0)) // It fails only if the connection is ending.
	}
	b.pauseMutex.Unlock()
	if disconnected == nil {
		return p, nil
	}
	select {
	case p.connection = <-p.parked:
	case <-disconnected:
	case <-ctx.Done():
		p.Resume()
		return nil, fmt.Errorf("the front end does not read its replies: %w", context.Cause(ctx))
	}
	return p, nil
}

// Resume ends the pause, and restarts a device that Export has suspended.
func (p *Pause) Resume() {
	b := p.backend
	b.pauseMutex.Lock()
	defer b.pauseMutex.Unlock()
	if socket := b.socket.Load(); socket != nil {
		_ = socket.SetReadDeadline(time.Time{}) // It fails only if the connection has ended.
	}
	b.pause = nil
	close(p.resumed)
}

// beginConnection runs register outside any pause. The caller must call end after the connection's last access to the device.
func (b *Backend) beginConnection(register func()) (end func()) {
	b.pauseMutex.Lock()
	defer b.pauseMutex.Unlock()
	for p := b.pause; p != nil; p = b.pause {
		b.pauseMutex.Unlock()
		<-p.resumed
		b.pauseMutex.Lock()
	}
	register()
	b.disconnected = make(chan struct{})
	return func() {
		b.pauseMutex.Lock()
		defer b.pauseMutex.Unlock()
		close(b.disconnected)
		b.disconnected = nil
	}
}

// waitForResume follows the read that a Pause has interrupted.
func (c *connection) waitForResume() error {
	c.pauseMutex.Lock()
	p := c.pause
	c.pauseMutex.Unlock()
	if p == nil {
		return nil
	}
	wasRunning := c.isRunning
	p.parked <- c
	if <-p.resumed; wasRunning && !c.isRunning {
		return c.restartDevice()
	}
	return nil
}

// restartDevice starts a device that has stopped without the knowledge of the front end. After
// an error the connection must end, since only a reconnect makes the front end start it again.
func (c *connection) restartDevice() error {
	err := c.updateDevice()
	if err == nil && !c.isRunning {
		err = errors.New("its rings are incomplete")
	}
	if err != nil {
		return fmt.Errorf("restart the device: %w", err)
	}
	return nil
}
