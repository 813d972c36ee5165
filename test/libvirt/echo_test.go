//go:build libvirt

package libvirt

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/platform/clock"
)

const (
	echoPort, controlPort = 7, 9
	sampleInterval        = 2 * time.Millisecond
)

// sampler keeps the longest of the durations that an outside client measures.
type sampler struct {
	mutex   sync.Mutex
	longest time.Duration
	stop    func()
}

func (s *sampler) addSample(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.longest = max(s.longest, duration)
}

// takeLongest covers the time since its previous call.
func (s *sampler) takeLongest() (longest time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	longest, s.longest = s.longest, 0
	return longest
}

func (d *domain) dialGuest(port uint16) (conn net.Conn) {
	d.WaitUntil("the guest accepts a connection", func() bool {
		return guestNetwork.RunInClient(func() (err error) {
			conn, err = net.DialTimeout("tcp", netip.AddrPortFrom(d.address, port).String(), 5*time.Second)
			return err
		}) == nil
	})
	return conn
}

// callGuest returns the JSON reply to a command of the guest's program benchguest.
func (d *domain) callGuest(command string) string {
	conn := d.dialGuest(controlPort)
	defer conn.Close()
	fmt.Fprintln(conn, command)
	reply, err := io.ReadAll(conn)
	require.NoError(d.T, err)
	require.Regexp(d.T, `^\{`, string(reply))
	return string(reply)
}

// startSampler repeats measure until the sampler's stop, which closes conn.
func (d *domain) startSampler(conn io.Closer, measure func() (time.Duration, error)) *sampler {
	s, ended := &sampler{}, make(chan error, 1)
	s.stop = sync.OnceFunc(func() {
		conn.Close()
		assert.ErrorIs(d.T, <-ended, net.ErrClosed)
	})
	d.T.Cleanup(s.stop)
	go func() {
		for {
			duration, err := measure()
			if err != nil {
				ended <- err
				return
			}
			s.addSample(duration)
		}
	}()
	return s
}

// startEchoClient measures round trips on one TCP connection.
func (d *domain) startEchoClient() *sampler {
	conn, message := d.dialGuest(echoPort), make([]byte, 64)
	return d.startSampler(conn, func() (time.Duration, error) {
		time.Sleep(sampleInterval)
		startTime := time.Now()
		_, err := conn.Write(message)
		if err == nil {
			_, err = io.ReadFull(conn, message)
		}
		return time.Since(startTime), err
	})
}

// startHeartbeat measures the gaps between the datagrams that the guest sends at each sampleInterval.
func (d *domain) startHeartbeat() *sampler {
	var conn *net.UDPConn
	require.NoError(d.T, guestNetwork.RunInClient(func() (err error) {
		conn, err = net.ListenUDP("udp4", nil)
		return err
	}))
	d.callGuest(fmt.Sprint("start-heartbeat ", conn.LocalAddr().(*net.UDPAddr).Port, " ", sampleInterval.Nanoseconds()))
	previousTime, datagram := time.Now(), make([]byte, 8)
	return d.startSampler(conn, func() (time.Duration, error) {
		_, err := conn.Read(datagram)
		gap := time.Since(previousTime)
		previousTime = previousTime.Add(gap)
		return gap, err
	})
}

// startDatagramClient sends numbered datagrams to the echo server. finish returns the times at which the unanswered ones were sent.
func (d *domain) startDatagramClient() (finish func() (sentCount int, lostTimes []time.Time)) {
	var conn net.Conn
	require.NoError(d.T, guestNetwork.RunInClient(func() (err error) {
		conn, err = net.Dial("udp4", netip.AddrPortFrom(d.address, echoPort).String())
		return err
	}))
	var sendTimes []time.Time
	var answered sync.Map
	sendDatagram := func() {
		_, _ = conn.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(sendTimes)))) // It then counts as lost.
		sendTimes = append(sendTimes, time.Now())
	}
	go func() {
		for datagram := make([]byte, 8); ; {
			if _, err := conn.Read(datagram); err != nil {
				return
			}
			answered.Store(int(binary.LittleEndian.Uint64(datagram)), nil)
		}
	}()
	ctx, cancel := context.WithCancel(d.Context)
	var sender sync.WaitGroup
	sender.Go(func() {
		for clock.Sleep(ctx, 2*sampleInterval) == nil {
			sendDatagram()
		}
	})
	return func() (sentCount int, lostTimes []time.Time) {
		defer conn.Close()
		cancel()
		sender.Wait()
		sendDatagram()
		d.WaitUntil("the last datagram has returned", func() bool {
			_, isAnswered := answered.Load(len(sendTimes) - 1)
			return isAnswered
		})
		for index, sendTime := range sendTimes {
			if _, isAnswered := answered.Load(index); !isAnswered {
				lostTimes = append(lostTimes, sendTime)
			}
		}
		return len(sendTimes), lostTimes
	}
}
