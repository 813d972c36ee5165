package vhostuser

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/virtqueue"
)

// ConnectionState is what a back end in another process needs to continue a connection, beside
// a list of descriptors. Each field that ends in FD is an index into that list, or noFD.
// Its JSON encoding is part of the protocol that replaces an agent.
type ConnectionState struct {
	SocketFD, RequestFD int
	// Unread is the received part of the next message.
	Unread                                            []byte
	Features, ProtocolFeatures                        uint64
	HasNegotiated, HasOwner, HasExactBases, IsRunning bool
	Regions                                           []regionState
	DirtyLogFD                                        int
	DirtyLogOffset, DirtyLogBytes                     uint64
	Rings                                             []ringState
	// RegionProbeFD is nil instead of noFD, as from release 0.4.0.
	RegionProbeFD *int `json:",omitempty"`
}

type regionState struct {
	guestmem.Region
	FD int
}

type ringState struct {
	Layout                                                       virtqueue.Layout
	UsedLogAddress                                               uint64
	Base                                                         uint16
	IsUsedLogged, HasBase, IsArmed, IsEnabled, IsUnused, IsInROM bool
	KickFD, CallFD                                               int
}

// Export suspends the device and returns the connection, or nil if there is none that can
// be continued. The descriptors remain the back end's, and are valid until Resume.
func (p *Pause) Export() (state *ConnectionState, fds []int) {
	c := p.connection
	if c == nil || !c.hasNegotiated || len(c.reader.receivedFDs) > 0 {
		return nil, nil
	}
	addFD := func(fd int) (index int) {
		if fd == noFD {
			return noFD
		}
		fds = append(fds, fd)
		return len(fds) - 1
	}
	state = &ConnectionState{
		Unread: c.reader.unread, Features: c.features, ProtocolFeatures: c.protocolFeatures, DirtyLogFD: noFD,
		HasNegotiated: c.hasNegotiated, HasOwner: c.hasOwner, HasExactBases: c.hasExactBases, IsRunning: c.isRunning,
	}
	raw, err := c.reader.socket.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { state.SocketFD = addFD(int(fd)) }) != nil {
		return nil, nil // Close has ended the connection.
	}
	c.suspendDevice()
	state.RequestFD = addFD(c.requests.fd)
	if c.regionProbe != nil {
		state.RegionProbeFD = new(addFD(int(c.regionProbe.Fd())))
	}
	if c.memory != nil {
		regions, regionFDs := c.memory.ListFiles()
		for index, region := range regions {
			state.Regions = append(state.Regions, regionState{Region: region, FD: addFD(regionFDs[index])})
		}
	}
	if c.dirtyLog != nil {
		fd, offset, sizeBytes := c.dirtyLog.GetFile()
		state.DirtyLogFD, state.DirtyLogOffset, state.DirtyLogBytes = addFD(fd), offset, sizeBytes
	}
	for index, r := range c.rings {
		state.Rings = append(state.Rings, ringState{
			Layout: r.userLayout, UsedLogAddress: r.usedLogAddress, Base: r.base, IsUsedLogged: r.isUsedLogged, HasBase: r.hasBase,
			IsArmed: r.isArmed, IsEnabled: r.isEnabled, IsUnused: r.isUnused, IsInROM: r.isInROM,
			KickFD: addFD(c.kicks.fds[index]), CallFD: addFD(c.calls.fds[index]),
		})
	}
	return state, fds
}

// InheritedConnection is the result of Export in the process that continues it.
type InheritedConnection struct {
	State ConnectionState
	FDs   []int
	// OnRestored is called once a back end serves the connection, or has failed to.
	OnRestored func(error)
}

// Close disconnects a front end that no back end has taken.
func (i *InheritedConnection) Close() {
	closeFDs(i.FDs...)
	i.FDs = nil
}

// takeFD returns a descriptor that Close no longer closes, or noFD.
func (i *InheritedConnection) takeFD(index int) (fd int) {
	if fd = i.getFD(index); fd != noFD {
		i.FDs[index] = noFD
	}
	return fd
}

func (i *InheritedConnection) getFD(index int) int {
	if index < 0 || index >= len(i.FDs) {
		return noFD
	}
	return i.FDs[index]
}

// Inherit makes Serve, which has not been called yet, begin with inherited.
func (b *Backend) Inherit(inherited *InheritedConnection) { b.inherited = inherited }

func (b *Backend) serveInherited() {
	file := os.NewFile(uintptr(b.inherited.takeFD(b.inherited.State.SocketFD)), "vhost-user")
	socket, err := net.FileConn(file)
	if _ = file.Close(); err == nil { // socket has a duplicate.
		b.serveSocket(socket)
	}
	if b.inherited != nil {
		b.finishInheritance(errors.Join(errors.New("the inherited connection has ended"), err))
	}
}

func (b *Backend) finishInheritance(err error) {
	b.inherited.Close()
	b.inherited.OnRestored(err)
	b.inherited = nil
}

// restoreState gives a new connection the state of inherited, and starts its device if that was running.
func (c *connection) restoreState(inherited *InheritedConnection) (err error) {
	state := &inherited.State
	if len(state.Rings) != len(c.rings) {
		return fmt.Errorf("the inherited connection has %d rings, expected %d", len(state.Rings), len(c.rings))
	}
	c.reader.unread = slices.Clone(state.Unread)
	c.features, c.protocolFeatures = state.Features, state.ProtocolFeatures
	c.hasNegotiated, c.hasOwner, c.hasExactBases = state.HasNegotiated, state.HasOwner, state.HasExactBases
	c.device.SetHandshake(c.hasNegotiated)
	c.requests.setFD(inherited.takeFD(state.RequestFD))
	if state.RegionProbeFD != nil {
		c.setRegionProbe(os.NewFile(uintptr(inherited.takeFD(*state.RegionProbeFD)), "inflight"))
	}
	if len(state.Regions) > 0 {
		regions, fds := make([]guestmem.Region, len(state.Regions)), make([]int, len(state.Regions))
		for index, region := range state.Regions {
			regions[index], fds[index] = region.Region, inherited.getFD(region.FD)
		}
		if c.memory, err = guestmem.Map(regions, fds); err != nil {
			return err
		}
	}
	if state.DirtyLogFD != noFD {
		if c.dirtyLog, err = guestmem.MapDirtyLog(inherited.getFD(state.DirtyLogFD), state.DirtyLogOffset, state.DirtyLogBytes); err != nil {
			return err
		}
	}
	for index, r := range state.Rings {
		c.rings[index] = ring{
			userLayout: r.Layout, usedLogAddress: r.UsedLogAddress, base: r.Base, isUsedLogged: r.IsUsedLogged, hasBase: r.HasBase,
			isArmed: r.IsArmed, isEnabled: r.IsEnabled, isUnused: r.IsUnused, isInROM: r.IsInROM,
		}
		if err := c.calls.setFD(index, inherited.takeFD(r.CallFD)); err != nil {
			return err
		}
		if kickFD := inherited.takeFD(r.KickFD); kickFD != noFD {
			if err := c.kicks.setFD(index, kickFD); err != nil {
				return err
			}
		}
	}
	if c.publishRingInROM(); state.IsRunning {
		return c.restartDevice()
	}
	return nil
}
