package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protodelim"

	"drainless/internal/controller/relay"
	"drainless/internal/platform/rawsocket"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/simhost"
)

// One process cannot have a socket for every host, and one World must see every host, since any
// two may hand off. So proxy processes hold the TLS streams and send the heartbeats, and
// exchange all other messages with the World over a socket pair. An envelope with a node's name opens a
// session, one without a body ends it, and session zero makes every host connect anew. Toward a proxy, a node's
// name stops that host's agent or, with session zero, starts it, so that a reboot ends without a backoff.
const (
	proxyVariable = "FLEETBENCH_PROXY"
	// With 10,000, a proxy that is short of CPU falls into a loop of reconnects: see journal/measurements/fleet-scale.md.
	maxHostsPerProxy    = 1250
	envelopeQueueLength = 1 << 18
	sessionQueueCount   = 256
	maxBatchLength      = 256
)

type proxyConfig struct {
	HostIndexes                              []int
	SourceIP                                 string
	Controllers                              []string
	AuthorityDirectory, CredentialsDirectory string
}

func (s settings) getProxyCount() int {
	return (s.getConnectedHostCount() + maxHostsPerProxy - 1) / maxHostsPerProxy
}

// listProxyHosts deals the hosts to the proxies in turn, since a wave takes consecutive ones.
func (s settings) listProxyHosts(proxyIndex int) (hostIndexes []int) {
	for index := proxyIndex; index < s.getConnectedHostCount(); index += s.getProxyCount() {
		hostIndexes = append(hostIndexes, index)
	}
	return hostIndexes
}

// rawStream does not wake the runtime's monitor thread, which took a fifth of a proxy's CPU time.
type rawStream struct{ socket *net.UnixConn }

func (s rawStream) Read(destination []byte) (int, error) {
	received, err := rawsocket.Receive(s.socket, destination, nil)
	return received.DataBytes, err
}

func (s rawStream) Write(data []byte) (totalBytes int, err error) {
	for sentBytes := 0; totalBytes < len(data); totalBytes += sentBytes {
		if sentBytes, err = rawsocket.Send(s.socket, data[totalBytes:], nil); err != nil {
			break
		}
	}
	return totalBytes, err
}

// exchangeEnvelopes writes outgoing and passes what it reads to handle in batches, until the peer closes. It closes socketFile.
func exchangeEnvelopes(socketFile *os.File, outgoing <-chan *relay.Envelope, handle func([]*relay.Envelope)) error {
	socket, err := net.FileConn(socketFile)
	if socketFile.Close(); err != nil {
		return err
	}
	defer socket.Close()
	stream := rawStream{socket.(*net.UnixConn)}
	go func() {
		buffered := bufio.NewWriterSize(stream, 64<<10)
		for envelope := range outgoing {
			// A failed write also ends the reading side, and the queue must keep draining.
			if _, _ = protodelim.MarshalTo(buffered, envelope); len(outgoing) == 0 {
				_ = buffered.Flush()
			}
		}
	}()
	var batch []*relay.Envelope
	for buffered := bufio.NewReaderSize(stream, 64<<10); ; {
		envelope := &relay.Envelope{}
		if err := protodelim.UnmarshalFrom(buffered, envelope); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if batch = append(batch, envelope); buffered.Buffered() == 0 || len(batch) == maxBatchLength {
			handle(batch)
			batch = batch[:0]
		}
	}
}

// proxyProcess is the World's side of one proxy.
type proxyProcess struct {
	command  *exec.Cmd
	outgoing chan *relay.Envelope
}

func startProxy(fleet *simhost.Fleet, config proxyConfig) (*proxyProcess, error) {
	encoded, _ := json.Marshal(config)
	p := &proxyProcess{command: exec.Command("/proc/self/exe"), outgoing: make(chan *relay.Envelope, envelopeQueueLength)}
	p.command.Env, p.command.Stderr = append(os.Environ(), proxyVariable+"="+string(encoded), "GOMAXPROCS=1", "GOGC=200"), os.Stderr
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	worldSocket, proxySocket := os.NewFile(uintptr(descriptors[0]), "world"), os.NewFile(uintptr(descriptors[1]), "proxy")
	defer proxySocket.Close()
	p.command.Stdin = proxySocket
	if err := p.command.Start(); err != nil {
		worldSocket.Close()
		return nil, err
	}
	type session struct {
		number uint64
		link   *simhost.Link[nodepb.HostMessage]
	}
	sessions := map[string]session{}
	var handle func(*simhost.World, *relay.Envelope)
	handle = func(world *simhost.World, envelope *relay.Envelope) {
		h, number := world.GetHost(envelope.Node), envelope.Session
		var startAgent func()
		startAgent = func() {
			if h.IsUp() {
				p.outgoing <- &relay.Envelope{Node: h.Name}
			} else {
				world.Schedule(pollInterval, startAgent)
			}
		}
		end := func() {
			p.outgoing <- &relay.Envelope{Session: number, Node: h.Name}
			startAgent()
		}
		switch current := sessions[h.Name]; {
		case envelope.Body != nil && current.number == number:
			h.HandleCommand(current.link, envelope.GetHostCommand())
		case envelope.Body != nil:
		case current.number > number:
		case !h.IsUp():
			// It went down without a session, so the Hello follows at the end of the reboot.
			world.Schedule(pollInterval, func() { handle(world, envelope) })
		default:
			link := &simhost.Link[nodepb.HostMessage]{OnClose: end, Send: func(message *nodepb.HostMessage) {
				p.outgoing <- &relay.Envelope{Session: number, Body: &relay.Envelope_HostMessage{HostMessage: message}}
			}}
			sessions[h.Name] = session{number, link}
			h.Connect(link)
		}
	}
	go func() {
		// Its hosts disconnect if the socket fails, which fails the run.
		_ = exchangeEnvelopes(worldSocket, p.outgoing, func(batch []*relay.Envelope) {
			fleet.Update(func(world *simhost.World) {
				for _, envelope := range batch {
					handle(world, envelope)
				}
			})
		})
	}()
	return p, nil
}

func (p *proxyProcess) reconnectHosts() { p.outgoing <- &relay.Envelope{} }

func (p *proxyProcess) stop() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}

// proxy is the state of a proxy process.
type proxy struct {
	outgoing    chan *relay.Envelope
	lastSession atomic.Uint64
	// links has the configuration of each host, and stopFunctions ends its agent.
	links         map[string]nodelink.Config
	stopFunctions map[string]context.CancelFunc
	// sessions maps a session number to its *proxySession.
	sessions sync.Map
}

type proxySession struct {
	messages chan *nodepb.HostMessage
	cancel   context.CancelFunc
}

// runProxy serves until its standard input ends.
func runProxy(encodedConfig string) error {
	var config proxyConfig
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	// The port is chosen at connect, where it need only be unique for one destination.
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(config.SourceIP)}, Control: func(_, _ string, socket syscall.RawConn) error {
		var optionErr error
		err := socket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
		return errors.Join(err, optionErr)
	}}
	options := []grpc.DialOption{
		grpc.WithReadBufferSize(0), grpc.WithWriteBufferSize(4 << 10),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}),
	}
	p := &proxy{links: map[string]nodelink.Config{}, stopFunctions: map[string]context.CancelFunc{}, outgoing: make(chan *relay.Envelope, envelopeQueueLength)}
	for _, index := range config.HostIndexes {
		name := formatHostName(index)
		credentials, err := issueCredentials(config.AuthorityDirectory, config.CredentialsDirectory, pki.RoleHost, name)
		if err != nil {
			return err
		}
		p.links[name] = nodelink.Config{Transport: transport.New(credentials, nil), Addresses: config.Controllers, DialOptions: options}
	}
	return exchangeEnvelopes(os.Stdin, p.outgoing, p.deliverEnvelopes)
}

func (p *proxy) deliverEnvelopes(batch []*relay.Envelope) {
	for _, envelope := range batch {
		p.deliverEnvelope(envelope)
	}
	if len(p.stopFunctions) == 0 {
		for name := range p.links {
			p.startAgent(name)
		}
	}
}

func (p *proxy) startAgent(name string) {
	ctx, cancel := context.WithCancel(context.Background())
	p.stopFunctions[name] = cancel
	go func() {
		_ = nodelink.Run(ctx, p.links[name], nodelink.OpenHost, func(ctx context.Context, stream nodelink.HostStream) error {
			return p.serveStream(ctx, name, stream)
		})
	}()
}

func (p *proxy) deliverEnvelope(envelope *relay.Envelope) {
	if envelope.Node != "" {
		if p.stopFunctions[envelope.Node](); envelope.Session == 0 {
			p.startAgent(envelope.Node)
		}
		return
	}
	if envelope.Session == 0 {
		for _, value := range p.sessions.Range {
			value.(*proxySession).cancel()
		}
		return
	}
	value, exists := p.sessions.Load(envelope.Session)
	if !exists {
		return
	}
	if session := value.(*proxySession); envelope.Body == nil || len(session.messages) == cap(session.messages) {
		session.cancel()
	} else {
		session.messages <- envelope.GetHostMessage()
	}
}

func (p *proxy) serveStream(ctx context.Context, name string, stream nodelink.HostStream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	number, session := p.lastSession.Add(1), &proxySession{messages: make(chan *nodepb.HostMessage, sessionQueueCount), cancel: cancel}
	p.sessions.Store(number, session)
	defer p.sessions.Delete(number)
	p.outgoing <- &relay.Envelope{Session: number, Node: name}
	go func() {
		defer cancel()
		for {
			command, err := stream.Recv()
			if err != nil {
				return
			}
			p.outgoing <- &relay.Envelope{Session: number, Node: name, Body: &relay.Envelope_HostCommand{HostCommand: command}}
		}
	}()
	heartbeat := &nodepb.HostMessage{Body: &nodepb.HostMessage_Heartbeat{Heartbeat: &nodepb.HostHeartbeat{}}}
	// Heartbeats start after the first message, which is the Hello.
	var message *nodepb.HostMessage
	select {
	case <-ctx.Done():
		return ctx.Err()
	case message = <-session.messages:
	}
	heartbeats := nodelink.NewHeartbeatTimer()
	defer heartbeats.Stop()
	for {
		if err := stream.Send(message); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-heartbeats.C:
			heartbeats.ScheduleNext()
			message = heartbeat
		case message = <-session.messages:
		}
	}
}
