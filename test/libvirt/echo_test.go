//go:build libvirt

package libvirt

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
	control := d.dialGuest(controlPort)
	defer control.Close()
	fmt.Fprintln(control, "start-heartbeat", conn.LocalAddr().(*net.UDPAddr).Port, sampleInterval.Nanoseconds())
	reply, err := io.ReadAll(control)
	require.NoError(d.T, err)
	require.Contains(d.T, string(reply), "{}")
	previousTime, datagram := time.Now(), make([]byte, 8)
	return d.startSampler(conn, func() (time.Duration, error) {
		_, err := conn.Read(datagram)
		gap := time.Since(previousTime)
		previousTime = previousTime.Add(gap)
		return gap, err
	})
}
