package network

import (
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// portForwarding is BR_STATE_FORWARDING.
	portForwarding = 3
	// maxDumpCount bounds the repetitions of a dump that concurrent changes of links interrupt.
	maxDumpCount = 20
)

// linkInfo is a link with its netlink attributes, of which the library decodes only some.
type linkInfo struct {
	netlink.Link
	attributes []byte
}

func queryLinks(flags, index int, filters ...*nl.RtAttr) ([]linkInfo, error) {
	request, header := nl.NewNetlinkRequest(unix.RTM_GETLINK, flags), nl.NewIfInfomsg(unix.AF_UNSPEC)
	header.Index = int32(index)
	request.AddData(header)
	for _, filter := range filters {
		request.AddData(filter)
	}
	replies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	if err != nil {
		return nil, err
	}
	links := make([]linkInfo, len(replies))
	for replyIndex, reply := range replies {
		link, err := netlink.LinkDeserialize(nil, reply)
		if err != nil {
			return nil, err
		}
		links[replyIndex] = linkInfo{Link: link, attributes: reply[header.Len():]}
	}
	return links, nil
}

// getLink selects by index or, if that is zero, by filters. It returns unix.ENODEV if no link matches.
func getLink(index int, filters ...*nl.RtAttr) (linkInfo, error) {
	links, err := queryLinks(unix.NLM_F_ACK, index, filters...)
	if err != nil {
		return linkInfo{}, err
	}
	if len(links) != 1 {
		return linkInfo{}, fmt.Errorf("netlink has described %d links, expected 1", len(links))
	}
	return links[0], nil
}

func getLinkByName(name string) (linkInfo, error) {
	return getLink(0, nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(name)))
}

func (l linkInfo) listPorts() (ports []linkInfo, err error) {
	for range maxDumpCount {
		ports, err = queryLinks(unix.NLM_F_DUMP, 0, nl.NewRtAttr(unix.IFLA_MASTER, nl.Uint32Attr(uint32(l.Attrs().Index))))
		if !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return ports, err
}

// findAttribute returns the value of a nested attribute, or nil.
func (l linkInfo) findAttribute(path ...uint16) []byte {
	value := l.attributes
	for _, attributeType := range path {
		attributes, _ := nl.ParseRouteAttrAsMap(value) // The kernel sends no malformed attribute.
		value = attributes[attributeType].Value
	}
	return value
}

func (l linkInfo) isUp() bool { return l.Attrs().Flags&net.FlagUp != 0 }

// isUplink reports whether a bridge's port may lead to other hosts.
func (l linkInfo) isUplink() bool { return l.Type() != "tuntap" && l.Type() != "dummy" }

// checkPort returns whether l passes frames. role names it in the reason.
func (l linkInfo) checkPort(role string) checkResult {
	name, state := l.Attrs().Name, l.findAttribute(unix.IFLA_LINKINFO, unix.IFLA_INFO_SLAVE_DATA, unix.IFLA_BRPORT_STATE)
	isBridgePort := unix.ByteSliceToString(l.findAttribute(unix.IFLA_LINKINFO, unix.IFLA_INFO_SLAVE_KIND)) == "bridge"
	switch {
	case !l.isUp():
		return newCheckResult(stateBroken, "%s %s is down", role, name)
	case l.Attrs().RawFlags&unix.IFF_LOWER_UP == 0:
		return newCheckResult(stateBroken, "%s %s has no carrier", role, name)
	case isBridgePort && len(state) == 1 && state[0] != portForwarding:
		return newCheckResult(stateConverging, "%s %s is not in the forwarding state of the spanning tree protocol", role, name)
	}
	return checkResult{State: stateUnverified}
}

// getBridge returns an error unless name is a Linux bridge.
func getBridge(name string) (linkInfo, error) {
	bridge, err := getLinkByName(name)
	if err != nil {
		return bridge, fmt.Errorf("bridge %s: %w", name, err)
	}
	if bridge.Type() != "bridge" {
		return bridge, fmt.Errorf("%s is an interface of type %s, expected a Linux bridge: %w", name, bridge.Type(), unix.ENODEV)
	}
	return bridge, nil
}

// uplinkSummary describes the best uplink of a bridge. It is zero if the bridge has none.
type uplinkSummary struct {
	checkResult
	mtu int
}

func summarizeUplinks(ports []linkInfo) (best uplinkSummary) {
	for _, port := range ports {
		if !port.isUplink() {
			continue
		}
		next := uplinkSummary{checkResult: port.checkPort("uplink"), mtu: port.Attrs().MTU}
		if best.mtu == 0 || next.State < best.State || next.State == best.State && next.mtu > best.mtu {
			best = next
		}
	}
	return best
}
