package core

import (
	"slices"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// callRetryDelay is the time between a failed command and its repetition.
const callRetryDelay = 500 * time.Millisecond

type callKind uint8

const (
	callStart callKind = iota
	callStop
	callRevoke
	callMigrate
	callCancel
	callReleaseBarrier
	callUpdateSegments
	callControlGuest
	callDescribe
)

// callKey identifies a command. A command with other arguments has another key.
type callKey struct {
	host   *host
	kind   callKind
	number uint64
	// force is StopCopy.force, or RevokeGrants.discard_released.
	force bool
}

// call is a command that a VM's reconciliation requires. It is sent once per
// session of its host, for as long as each reconciliation requires it again.
type call struct {
	callKey
	vm         *vm
	isRequired bool
	createTime time.Time
	// session is where it was last sent, and commandID is zero if no reply is expected.
	session             Session
	commandID           uint64
	sendTime, replyTime time.Time
	reply               *nodepb.CommandReply
}

func (k *call) isSent() bool { return k.host.IsConnected() && k.session == k.host.session }

func (k *call) hasSucceeded() bool { return k.reply != nil && k.reply.Error == "" }

// requireCall returns the VM's call with key, and keeps it until the next reconciliation.
func (c *Core) requireCall(v *vm, key callKey) *call {
	index := slices.IndexFunc(v.calls, func(k *call) bool { return k.callKey == key })
	if index < 0 {
		index = len(v.calls)
		v.calls = append(v.calls, &call{callKey: key, vm: v, createTime: c.clock.Now()})
	}
	v.calls[index].isRequired = true
	return v.calls[index]
}

// dropUnrequiredCalls ends a reconciliation.
func (c *Core) dropUnrequiredCalls(v *vm) {
	v.calls = slices.DeleteFunc(v.calls, func(k *call) bool {
		if k.isRequired {
			k.isRequired = false
			return false
		}
		delete(k.host.calls, k.commandID)
		return true
	})
}

// sendOnce sends a command that has no reply, unless this session has had it.
func (c *Core) sendOnce(k *call, build func() *nodepb.HostCommand) {
	if k.host.IsConnected() && !k.isSent() {
		k.session, k.sendTime = k.host.session, c.clock.Now()
		c.sendToHost(k.host, build())
	}
}

// sendRequest is sendOnce for a command that has a reply. A reply outlasts its session.
func (c *Core) sendRequest(k *call, build func() *nodepb.HostCommand) {
	if k.reply != nil {
		return
	}
	c.sendOnce(k, func() *nodepb.HostCommand {
		c.lastCommandID++
		k.commandID = c.lastCommandID
		if k.host.calls == nil {
			k.host.calls = map[uint64]*call{}
		}
		k.host.calls[k.commandID] = k
		request := build()
		request.CommandId = k.commandID
		return request
	})
}

// sendUntilSuccess repeats a request after each failure.
func (c *Core) sendUntilSuccess(k *call, build func() *nodepb.HostCommand) {
	if k.reply.GetError() != "" {
		retryTime := k.replyTime.Add(callRetryDelay)
		if c.scheduleReconcile(k.vm, retryTime); c.clock.IsDeadlineReached(retryTime) {
			k.reply, k.session = nil, 0
		}
	}
	c.sendRequest(k, build)
}

// requireRevocation asks h, after delay, for a binding answer about the grants
// below grantNumber. h has given it once the returned call has succeeded.
func (c *Core) requireRevocation(v *vm, h *host, grantNumber uint32, discardReleased bool, delay time.Duration) *call {
	k := c.requireCall(v, callKey{host: h, kind: callRevoke, number: uint64(grantNumber), force: discardReleased})
	sendTime := k.createTime.Add(delay)
	if c.scheduleReconcile(v, sendTime); c.clock.IsDeadlineReached(sendTime) {
		c.sendUntilSuccess(k, func() *nodepb.HostCommand { return newRevokeCommand(v.Spec.Id, grantNumber, discardReleased) })
	}
	return k
}

// requireStop powers off the copy that h has under grantNumber.
func (c *Core) requireStop(v *vm, h *host, grantNumber uint32, request *record.StopRequest) *call {
	k := c.requireCall(v, callKey{host: h, kind: callStop, number: uint64(grantNumber), force: request.Force})
	c.sendUntilSuccess(k, func() *nodepb.HostCommand {
		stop := newStopCommand(v.Spec.Id, grantNumber, request.Force)
		stop.GetStop().TimeoutNs = max(0, request.DeadlineUnixNs-c.clock.Now().UnixNano())
		return stop
	})
	return k
}

func (c *Core) sendToHost(h *host, hostCommand *nodepb.HostCommand) {
	if h.IsConnected() {
		hostCommand.Term = c.config.Term
		c.writes.SendToHost(h.session, hostCommand)
	}
}

func newRevokeCommand(vmID uint64, grantNumber uint32, discardReleased bool) *nodepb.HostCommand {
	return &nodepb.HostCommand{Body: &nodepb.HostCommand_Revoke{
		Revoke: &nodepb.RevokeGrants{VmId: vmID, GrantNumber: grantNumber, DiscardReleased: discardReleased},
	}}
}

func newStopCommand(vmID uint64, grantNumber uint32, force bool) *nodepb.HostCommand {
	return &nodepb.HostCommand{Body: &nodepb.HostCommand_Stop{
		Stop: &nodepb.StopCopy{VmId: vmID, GrantNumber: grantNumber, Force: force},
	}}
}
