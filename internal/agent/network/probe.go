package network

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// probeProtocol is that of the connection on which two hosts agree on one exchange of
// probes. Each message is JSON, and is answered by one of the same kind.
var probeProtocol = frame.Protocol{Name: "drainless-probes", MinVersion: 1, MaxVersion: 1}

const (
	// messageDescribe holds a probeRequest, and is answered by an endpoint.
	messageDescribe byte = iota + 1
	// messageRound holds the probeRound to send, and is answered by the probeKinds that have arrived.
	messageRound
	// messageResult holds the pathQuality, and is answered by side.otherPath.
	messageResult
)

const (
	// exchangeTimeout covers the operator's program, and the probes to third hosts.
	exchangeTimeout = 30 * time.Second
	// A frame counts as blocked after maxRoundCount rounds, whose delays double and add up to a second.
	maxRoundCount   = 11
	firstRoundDelay = time.Millisecond
)

// ListProtocolNames returns the ALPN names of the connections for Driver.ServeConnection.
func ListProtocolNames() []string {
	return slices.Concat(probeProtocol.ListNames(), Protocol.ListNames())
}

func isProbeConnection(conn transport.Conn) bool {
	return slices.Contains(probeProtocol.ListNames(), conn.NegotiatedProtocol())
}

type probeRequest struct {
	Network string `json:"network"`
	// If AttemptID is not zero, the request is about one NIC of an incoming VM.
	VMID      uint64 `json:"vm_id"`
	AttemptID uint64 `json:"attempt_id"`
	NICIndex  uint8  `json:"nic_index"`
	// NeedsOtherPath asks for side.otherPath.
	NeedsOtherPath bool       `json:"needs_other_path"`
	Token          probeToken `json:"token"`
	// IsSourceFaulty says that the source of the attempt cannot hear the guest's announcement.
	IsSourceFaulty bool `json:"is_source_faulty"`
	// skipsBroadcast is for repeated checks of a verified path, since a broadcast reaches every guest.
	skipsBroadcast bool
}

// localEndpoint is this host's end of an exchange. segment and port are nil if it cannot exchange probes.
type localEndpoint struct {
	endpoint
	segment *segment
	port    *probePort
}

// evidence is the result of one exchange.
type evidence struct {
	local, remote side
	path          pathQuality
	// These are those of the remote host's nodepb.NetworkPeer.
	isCordoned, isUnpatched bool
}

func (c *connection) sendJSON(kind byte, body any) error {
	payload, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return c.sendMessage(kind, payload)
}

func (c *connection) callPeer(kind byte, request, reply any) error {
	if err := c.sendJSON(kind, request); err != nil {
		return err
	}
	return c.receiveJSON(kind, reply)
}

func (c *connection) receiveJSON(expectedKind byte, body any) error {
	payload, err := c.receivePayload(expectedKind)
	if err != nil {
		return err
	}
	return json.Unmarshal(payload, body)
}

// probePeer measures the path to peer. For an agent without probeProtocol, the remote endpoint stays zero.
func (d *Driver) probePeer(ctx context.Context, local localEndpoint, peer *nodepb.NetworkPeer, request probeRequest) (evidence, error) {
	result := evidence{local: side{endpoint: local.endpoint, host: d.config.Host}, remote: side{host: peer.Host}, isCordoned: peer.IsCordoned, isUnpatched: peer.IsUnpatched}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	conn, err := d.config.Transport.WithProtocols(ListProtocolNames()).Dial(ctx, peer.Address, pki.RoleHost, peer.Host)
	if err != nil {
		return result, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if !isProbeConnection(conn) {
		return result, nil
	}
	c, err := openProbeConnection(conn)
	if err != nil {
		return result, err
	}
	_, _ = rand.Read(request.Token[:]) // It never fails.
	request.Network = peer.Network
	if err := c.callPeer(messageDescribe, request, &result.remote.endpoint); err != nil || result.remote.isFault() {
		return result, err
	}
	if local.port != nil && result.remote.ProbeAddress != [6]byte{} {
		if result.path, err = c.measurePath(ctx, local, result.remote.endpoint, request); err != nil {
			return result, err
		}
	}
	if err := c.sendJSON(messageResult, result.path); err != nil {
		return result, err
	}
	result.local.otherPath = local.finishExchange(ctx, request, peer.Host, result.path)
	err = c.receiveJSON(messageResult, &result.remote.otherPath)
	return result, err
}

func openProbeConnection(conn transport.Conn) (*connection, error) {
	return exchangePreambles(conn, probeProtocol, exchangeTimeout)
}

// measurePath counts rounds instead of time, so a slow or frozen agent does not look like a lost frame.
func (c *connection) measurePath(ctx context.Context, local localEndpoint, remote endpoint, request probeRequest) (path pathQuality, err error) {
	defer local.port.beginExchange(request.Token)()
	mtu, requiredKinds := uint16(min(local.MTU, remote.MTU)), probeSmall|probeFullSize
	var sentKinds, receivedKinds probeKinds
	for roundIndex := 0; ; roundIndex++ {
		local.port.sendProbes(request.Token, probeRound{Kinds: requiredKinds &^ sentKinds, Destination: remote.ProbeAddress, MTU: mtu})
		if err := c.callPeer(messageRound, probeRound{Kinds: requiredKinds &^ receivedKinds, Destination: local.ProbeAddress, MTU: mtu}, &sentKinds); err != nil {
			return pathUnknown, err
		}
		receivedKinds = local.port.receiveProbes(request.Token)
		switch path = ratePath(sentKinds, receivedKinds); {
		case path == pathComplete || path == pathUnicast && request.skipsBroadcast:
			return pathComplete, nil
		case path == pathUnicast && requiredKinds&probeBroadcast == 0:
			requiredKinds, roundIndex = probeBroadcast, -1
			continue
		case roundIndex == maxRoundCount-1:
			return path, nil
		}
		if err := clock.Sleep(ctx, firstRoundDelay<<roundIndex); err != nil {
			return pathUnknown, err
		}
	}
}

// ratePath takes the kinds that have crossed in each direction.
func ratePath(sentKinds, receivedKinds probeKinds) pathQuality {
	switch bothKinds := sentKinds & receivedKinds; {
	case sentKinds|receivedKinds == 0:
		return pathBlocked
	case sentKinds == 0 || receivedKinds == 0:
		return pathOneWay
	case bothKinds&probeFullSize == 0:
		return pathSmallFrames
	case bothKinds&probeBroadcast == 0:
		return pathUnicast
	}
	return pathComplete
}

// finishExchange records path, and returns side.otherPath.
func (e localEndpoint) finishExchange(ctx context.Context, request probeRequest, peerName string, path pathQuality) pathQuality {
	if e.port == nil {
		return pathUnknown
	}
	if e.segment.recordPath(path); path == pathComplete || !request.NeedsOtherPath {
		return pathUnknown
	}
	return getBestPath(e.segment.probePeers(ctx, e, peerName, probeRequest{}))
}

func getBestPath(results []evidence) (best pathQuality) {
	for _, result := range results {
		best = max(best, result.path)
	}
	return best
}

// answerProbes is the other side of probePeer.
func (d *Driver) answerProbes(conn transport.Conn) error {
	ctx, cancel := context.WithTimeout(context.Background(), exchangeTimeout)
	defer cancel()
	c, err := openProbeConnection(conn)
	if err != nil {
		return err
	}
	var request probeRequest
	if err := c.receiveJSON(messageDescribe, &request); err != nil {
		return err
	}
	local, err := d.inspectRequested(ctx, request, conn.Peer().Name)
	if err != nil {
		return err
	}
	if local.port != nil {
		defer local.port.beginExchange(request.Token)()
	}
	for err = c.sendJSON(messageDescribe, local.endpoint); err == nil; {
		var round probeRound
		var path pathQuality
		switch kind, payload, readErr := c.reader.Next(); {
		case readErr != nil:
			return readErr
		case kind == messageRound && local.port != nil && json.Unmarshal(payload, &round) == nil:
			local.port.sendProbes(request.Token, round)
			err = c.sendJSON(messageRound, local.port.receiveProbes(request.Token))
		case kind == messageResult && json.Unmarshal(payload, &path) == nil && path <= pathComplete:
			return c.sendJSON(messageResult, local.finishExchange(ctx, request, conn.Peer().Name, path))
		default:
			return newInvalidMessageError(kind, payload)
		}
	}
	return err
}

func (d *Driver) inspectRequested(ctx context.Context, request probeRequest, peerName string) (localEndpoint, error) {
	if request.AttemptID == 0 {
		s := d.segments[request.Network]
		if s == nil {
			return localEndpoint{}, fmt.Errorf("the host has no bridge for network %q", request.Network)
		}
		s.requestMissingPeers()
		return s.inspectBridge(), nil
	}
	destination, err := d.findDestination(request.VMID, request.AttemptID, peerName)
	if err != nil {
		return localEndpoint{}, err
	}
	if int(request.NICIndex) >= len(destination.ports) {
		return localEndpoint{}, fmt.Errorf("nic_index is %d, expected less than %d", request.NICIndex, len(destination.ports))
	}
	destination.receiver.ports[request.NICIndex].isSourceFaulty.Store(request.IsSourceFaulty)
	return destination.ports[request.NICIndex].inspectForGuest(ctx), nil
}
