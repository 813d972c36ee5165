package network

import (
	"encoding/binary"
	"net"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"drainless/internal/vmm"
)

// minEthernetBytes is the length of a frame without its checksum.
const minEthernetBytes = 60

// encodeAnnouncement returns a RARP request for address, as a frame of a tap.
func encodeAnnouncement(address net.HardwareAddr) []byte {
	const reverseRequest = 3
	noIPAddress := make([]byte, net.IPv4len)
	frame := slices.Concat(make([]byte, virtioHeaderBytes), slices.Repeat([]byte{0xff}, len(address)), address)
	for _, field := range []uint16{unix.ETH_P_RARP, unix.ARPHRD_ETHER, unix.ETH_P_IP, uint16(len(address))<<8 | net.IPv4len, reverseRequest} {
		frame = binary.BigEndian.AppendUint16(frame, field)
	}
	frame = slices.Concat(frame, address, noIPAddress, address, noIPAddress)
	return append(frame, make([]byte, max(0, virtioHeaderBytes+minEthernetBytes-len(frame)))...)
}

// announceTap sends an announcement as if the VMM had written it to device.
func announceTap(device vmm.Tap) error {
	guestLink, err := netlink.LinkByName(device.Name)
	if err != nil {
		return err
	}
	sender, err := createTap("dlannounce%d")
	if err != nil {
		return err
	}
	defer sender.file.Close()
	if err := addFilterHooks(sender.link); err != nil {
		return err
	}
	action := netlink.NewMirredAction(guestLink.Attrs().Index)
	action.MirredAction = netlink.TCA_INGRESS_REDIR
	if err := netlink.FilterAdd(newFilter(sender.link, netlink.HANDLE_MIN_INGRESS, receiverPriority, action)); err != nil {
		return err
	}
	_, err = sender.file.Write(encodeAnnouncement(device.Address))
	return err
}
