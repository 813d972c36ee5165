package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"reflect"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// createPinPort returns a further port of the guest's bridge, which redirects the frames for
// address to guestLink.
func createPinPort(bridgeName string, guestLink netlink.Link, address net.HardwareAddr) (*tap, error) {
	if err := checkNoSpanningTree(guestLink.Attrs().MasterIndex); err != nil {
		return nil, err
	}
	port, err := createTap("dlpin%d")
	if err != nil {
		return nil, err
	}
	// A flooded frame for address would reach the guest through both ports.
	err = errors.Join(port.joinBridge(bridgeName), netlink.LinkSetFlood(port.link, false), addFilterHooks(port.link), copyPortSettings(port.link, guestLink))
	if err == nil {
		filter := newFilter(port.link, netlink.HANDLE_MIN_EGRESS, forwarderPriority, netlink.NewMirredAction(guestLink.Attrs().Index))
		// The offsets are relative to the end of the Ethernet header.
		filter.Sel.Keys = []netlink.TcU32Key{
			{Off: -ethernetHeaderBytes - 2, Mask: 0xffff, Val: uint32(binary.BigEndian.Uint16(address))},
			{Off: -ethernetHeaderBytes + 2, Mask: 0xffffffff, Val: binary.BigEndian.Uint32(address[2:])},
		}
		err = netlink.FilterAdd(filter)
	}
	if err != nil {
		return nil, errors.Join(err, port.file.Close())
	}
	return port, nil
}

// checkNoSpanningTree returns an error if the bridge would block a new port at first.
func checkNoSpanningTree(bridgeIndex int) error {
	bridge, err := getLink(bridgeIndex)
	if err != nil {
		return err
	}
	value := bridge.findAttribute(unix.IFLA_LINKINFO, nl.IFLA_INFO_DATA, nl.IFLA_BR_STP_STATE)
	if len(value) != 4 || binary.NativeEndian.Uint32(value) != 0 {
		return errors.New("the bridge runs the spanning tree protocol")
	}
	return nil
}

// copyPortSettings lets the same senders reach port as guestLink, or returns an error.
func copyPortSettings(port, guestLink netlink.Link) error {
	settings, err := netlink.LinkGetProtinfo(guestLink)
	// Any concurrent change of a link marks a dump as interrupted.
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	if err := checkSameVLANs(port, guestLink); err != nil {
		return err
	}
	return netlink.LinkSetIsolated(port, settings.Isolated)
}

func checkSameVLANs(port, guestLink netlink.Link) error {
	vlans, err := netlink.BridgeVlanList()
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	if !reflect.DeepEqual(vlans[int32(port.Attrs().Index)], vlans[int32(guestLink.Attrs().Index)]) {
		return fmt.Errorf("port %s has other VLANs than a new port", guestLink.Attrs().Name)
	}
	return nil
}
