package network

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	maxTapMTU = 65535 - ethernetHeaderBytes
	// The priorities of each role's filters, which follow those of the operator.
	receiverPriority  = 0xfff0
	forwarderPriority = 0xfff1
	// orderedHook is the root qdisc, 1:0. Its filters run under the lock of its queue, so they
	// see frames in the tap's order. On the egress hook, two CPUs can overtake each other.
	orderedHook = 1 << 16
	// filterQdiscHandle is that of clsact and of ingress, of which a link can have one.
	filterQdiscHandle = 0xffff << 16
	allOffloads       = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_TSO6 | unix.TUN_F_TSO_ECN
)

// mirror is the agent's access to a tap whose descriptor only the VMM has. It is a
// second tap that gets a copy of the first one's frames, and whose writes go to the
// guest alone. A packet socket would need CAP_NET_RAW.
type mirror struct {
	*tap
	guestLink netlink.Link
	filters   []netlink.Filter

	// mutex guards reads, and whatever handleFrame uses.
	mutex       sync.Mutex
	buffer      []byte
	handleFrame func(frame []byte)
}

// startMirror passes handleFrame each frame that crosses one of hooks on the tap
// guestName. Frames for the guest cross netlink.HANDLE_MIN_EGRESS and then orderedHook.
func startMirror(guestName string, priority uint16, offloads int, handleFrame func([]byte), hooks ...uint32) (*mirror, error) {
	guestLink, err := netlink.LinkByName(guestName)
	if err != nil {
		return nil, fmt.Errorf("tap %s: %w", guestName, err)
	}
	m := &mirror{guestLink: guestLink, buffer: make([]byte, maxFrameBytes), handleFrame: handleFrame}
	if m.tap, err = createTap("dlmirror%d"); err != nil {
		return nil, err
	}
	if err := m.addFilters(priority, offloads, hooks); err != nil {
		m.close()
		return nil, fmt.Errorf("mirror tap %s, which needs the kernel modules cls_u32 and act_mirred: %w", guestName, err)
	}
	go m.readUntilClosed()
	return m, nil
}

func (m *mirror) addFilters(priority uint16, offloads int, hooks []uint32) error {
	if err := errors.Join(
		m.useDescriptor(func(descriptor int) error { return unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, offloads) }),
		netlink.LinkSetMTU(m.link, maxTapMTU), addFilterHooks(m.link), addGuestHooks(m.guestLink),
		netlink.FilterAdd(newFilter(m.link, netlink.HANDLE_MIN_INGRESS, priority, netlink.NewMirredAction(m.guestLink.Attrs().Index))),
	); err != nil {
		return err
	}
	action := netlink.NewMirredAction(m.link.Attrs().Index)
	action.MirredAction, action.Action = netlink.TCA_EGRESS_MIRROR, netlink.TC_ACT_UNSPEC
	for _, hook := range hooks {
		hook, err := selectHook(m.guestLink, hook)
		if err != nil {
			return err
		}
		filter := newFilter(m.guestLink, hook, priority, action)
		_ = netlink.FilterDel(filter) // Only a crashed agent leaves one.
		if err := netlink.FilterAdd(filter); err != nil {
			return err
		}
		m.filters = append(m.filters, filter)
	}
	return nil
}

// selectHook substitutes the egress hook and orderedHook for each other. The operator's rate limits can displace either:
// another root qdisc, or the qdisc ingress, which would apply an egress filter to the guest's own frames.
func selectHook(link netlink.Link, hook uint32) (uint32, error) {
	switch {
	case hook == netlink.HANDLE_MIN_INGRESS, hook == orderedHook && hasOrderedHook(link):
		return hook, nil
	case !hasIngressQdisc(link):
		return netlink.HANDLE_MIN_EGRESS, nil
	case hasOrderedHook(link):
		return orderedHook, nil
	}
	return 0, errors.New("the tap has the qdisc ingress, and another root qdisc than htb 1:; use clsact instead of ingress")
}

func hasOrderedHook(link netlink.Link) bool {
	return hasQdisc(link, "htb", netlink.HANDLE_ROOT, orderedHook)
}

func hasIngressQdisc(link netlink.Link) bool {
	return hasQdisc(link, "ingress", netlink.HANDLE_INGRESS, filterQdiscHandle)
}

func hasQdisc(link netlink.Link, kind string, parent, handle uint32) bool {
	qdiscs, _ := netlink.QdiscList(link) // The caller then assumes clsact.
	return slices.ContainsFunc(qdiscs, func(qdisc netlink.Qdisc) bool {
		return qdisc.Type() == kind && qdisc.Attrs().Handle == handle && qdisc.Attrs().Parent == parent
	})
}

// addFilterHooks changes nothing if link has them.
func addFilterHooks(link netlink.Link) error {
	err := netlink.QdiscReplace(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_CLSACT, Handle: filterQdiscHandle,
	}})
	if err != nil {
		return fmt.Errorf("add the clsact qdisc, which needs the kernel module sch_ingress: %w", err)
	}
	return nil
}

// addGuestHooks is addFilterHooks with orderedHook. HTB without a class is a plain queue,
// and a root or ingress qdisc of the operator's stays.
func addGuestHooks(link netlink.Link) error {
	err := netlink.QdiscAdd(netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT, Handle: orderedHook}))
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add the HTB qdisc, which needs the kernel module sch_htb: %w", err)
	}
	if err := addFilterHooks(link); err != nil && !hasIngressQdisc(link) {
		return err
	}
	return nil
}

// newFilter returns a filter that matches every frame.
func newFilter(link netlink.Link, hook uint32, priority uint16, action netlink.Action) *netlink.U32 {
	return &netlink.U32{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: link.Attrs().Index, Parent: hook, Priority: priority, Protocol: unix.ETH_P_ALL},
		// The default selector has a key, which a frame of under 18 bytes does not match.
		Sel:     &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL},
		Actions: []netlink.Action{action},
	}
}

// getOffloads returns the segmentation offloads that the guest has enabled on its tap.
func getOffloads(tapName string) (int, error) {
	handle, err := ethtool.NewEthtool()
	if err != nil {
		return 0, err
	}
	defer handle.Close()
	features, err := handle.Features(tapName)
	offloads := unix.TUN_F_CSUM
	for name, flag := range map[string]int{
		"tx-tcp-segmentation": unix.TUN_F_TSO4, "tx-tcp6-segmentation": unix.TUN_F_TSO6, "tx-tcp-ecn-segmentation": unix.TUN_F_TSO_ECN,
	} {
		if features[name] {
			offloads |= flag
		}
	}
	return offloads, err
}

func (m *mirror) readUntilClosed() {
	raw, err := m.file.SyscallConn()
	for err == nil {
		err = raw.Read(func(uintptr) bool {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			return m.readQueuedFrames(m.buffer, m.handleFrame)
		})
	}
}

// runAfterReading runs use with the mutex, once handleFrame has had every frame so far.
func (m *mirror) runAfterReading(use func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readQueuedFrames(m.buffer, m.handleFrame)
	use()
}

// injectFrame appends frame to the queue of the guest's tap.
func (m *mirror) injectFrame(frame []byte) error {
	_, err := m.file.Write(frame)
	return err
}

func (m *mirror) close() {
	for _, filter := range m.filters {
		_ = netlink.FilterDel(filter) // The guest's tap may have ended.
	}
	_ = m.file.Close()
}
