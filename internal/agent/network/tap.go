package network

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// tapQueueLength is the number of frames that the kernel keeps for a stopped guest.
	tapQueueLength = 4096
	// A frame on a tap is a virtio-net header, which has its offloads, and the Ethernet frame.
	virtioHeaderBytes   = 10
	ethernetHeaderBytes = 14
	minFrameBytes       = virtioHeaderBytes + ethernetHeaderBytes
	maxFrameBytes       = 68 << 10
	// addressGenerationNone is IN6_ADDR_GEN_MODE_NONE.
	addressGenerationNone = 1
)

// tapAddress is that of every tap of the agent, and the source of no frame. A bridge takes the lowest address
// of its ports, so it takes this one only without an uplink, and then keeps it as taps come and go.
var tapAddress = net.HardwareAddr{0xfe, 0xff, 0xff, 0xff, 0xff, 0xff}

func getDestinationAddress(frame []byte) []byte { return frame[virtioHeaderBytes:][:6] }

func getSourceAddress(frame []byte) []byte { return frame[virtioHeaderBytes+6:][:6] }

// getTapName depends only on the instance's directory, so a restarted agent finds the tap.
func getTapName(directory string, nicIndex int) string {
	hash := sha256.Sum256([]byte(directory))
	return fmt.Sprintf("dl%x%x", hash[:6], nicIndex)
}

// tap is an open tap device. The kernel deletes it with its last descriptor.
type tap struct {
	file *os.File
	link netlink.Link
}

// createTap returns a tap that is up and has no IP address. The kernel replaces a "%d" in name.
func createTap(name string) (*tap, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun, which needs the kernel module tun: %w", err)
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_TUN_EXCL)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(fmt.Errorf("create tap %s, which needs CAP_NET_ADMIN: %w", name, err), unix.Close(descriptor))
	}
	created := &tap{file: os.NewFile(uintptr(descriptor), request.Name())}
	if err := created.configureLink(); err != nil {
		return nil, errors.Join(fmt.Errorf("configure tap %s: %w", request.Name(), err), created.file.Close())
	}
	return created, nil
}

func (t *tap) configureLink() (err error) {
	if t.link, err = netlink.LinkByName(t.file.Name()); err != nil {
		return err
	}
	// With a link-local address, the guest could reach the host's services.
	if err := netlink.LinkSetIP6AddrGenMode(t.link, addressGenerationNone); err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
		return err
	}
	return errors.Join(netlink.LinkSetHardwareAddr(t.link, tapAddress), netlink.LinkSetTxQLen(t.link, tapQueueLength), netlink.LinkSetUp(t.link))
}

func (t *tap) joinBridge(name string) error {
	bridge, err := getBridge(name)
	if err != nil {
		return err
	}
	// A bridge takes the lowest MTU of its ports.
	if err := netlink.LinkSetMTU(t.link, min(bridge.Attrs().MTU, maxTapMTU)); err != nil {
		return err
	}
	return netlink.LinkSetMaster(t.link, bridge)
}

// useDescriptor runs use unless the tap is closed.
func (t *tap) useDescriptor(use func(descriptor int) error) error {
	raw, err := t.file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// readQueuedFrames passes at most one queue of frames to handle, without waiting. It
// reports whether more may be queued.
func (t *tap) readQueuedFrames(buffer []byte, handle func(frame []byte)) (hasMore bool) {
	return t.useDescriptor(func(descriptor int) error {
		for range tapQueueLength {
			frameBytes, err := unix.Read(descriptor, buffer)
			if err != nil {
				return err
			}
			if frameBytes >= minFrameBytes {
				handle(buffer[:min(frameBytes, len(buffer))])
			}
		}
		return nil
	}) == nil
}
