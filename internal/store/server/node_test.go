package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/link"
	"drainless/internal/store/wire"
	"drainless/internal/testing/storehooks"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testBlockCount = 512

// testDisk writes stamped blocks and remembers the stamps.
type testDisk struct {
	t        testing.TB
	config   vdisk.SegmentConfig
	session  vdisk.Session
	finished chan *vdisk.Request
	stamps   [testBlockCount]uint64
	random   *rand.Rand
}

func newTestDisk(c *testCluster, disk vdisk.ID) *testDisk {
	return &testDisk{t: c.t, config: c.createDisk(disk, testBlockCount), random: rand.New(rand.NewPCG(uint64(disk), 0))}
}

func (d *testDisk) attach(host *testHost, grantNumber uint32) {
	finished := make(chan *vdisk.Request, testBlockCount)
	d.finished = finished
	d.session = host.startSession(d.config, grantNumber, func(requests []*vdisk.Request) {
		for _, request := range requests {
			finished <- request
		}
	})
}

func newStampedBlock(stamp uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, stamp), vdisk.BlockBytes/8)
}

// submitWrites overwrites writeCount distinct blocks.
func (d *testDisk) submitWrites(writeCount int) {
	var requests []*vdisk.Request
	for _, block := range d.random.Perm(testBlockCount)[:writeCount] {
		d.stamps[block] = d.random.Uint64()
		data := buffer.Get(vdisk.BlockBytes)
		copy(data.Bytes, newStampedBlock(d.stamps[block]))
		requests = append(requests, &vdisk.Request{Operation: vdisk.OperationWrite, FirstBlock: uint64(block), BlockCount: 1, Data: data})
	}
	d.session.Submit(requests)
}

func (d *testDisk) waitForWrites(writeCount int) {
	d.t.Helper()
	for range writeCount {
		require.NoError(d.t, receiveValue(d.t, d.finished).Err)
	}
}

func (d *testDisk) writeBlocks(writeCount int) {
	d.t.Helper()
	d.submitWrites(writeCount)
	d.waitForWrites(writeCount)
}

func (d *testDisk) requireContents() {
	d.t.Helper()
	d.session.Submit([]*vdisk.Request{{Operation: vdisk.OperationRead, BlockCount: testBlockCount}})
	read := receiveValue(d.t, d.finished)
	require.NoError(d.t, read.Err)
	for block, stamp := range d.stamps {
		require.True(d.t, bytes.Equal(newStampedBlock(stamp), wire.GetBlockBytes(read.Data.Bytes, block)), "block %d", block)
	}
}

func TestDataSurvivesRestartsUnderLoad(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[0].config.Hooks.WrapFileSystem = storehooks.NewVolatileFileSystem
	c.nodes[2].config.Hooks.Delayer = nil
	c.startNodes(c.nodes[:]...)
	disk := newTestDisk(c, 1)
	disk.attach(c.startHost("host-0"), 1)
	for _, n := range c.nodes {
		incarnation := c.getHello(n).GetPosition().GetIncarnation()
		disk.submitWrites(400)
		n.stop()
		disk.waitForWrites(400)
		disk.writeBlocks(400)
		disk.requireContents()
		c.startNodes(n)
		hello := c.getHello(n)
		require.Equal(t, incarnation, hello.GetPosition().GetIncarnation())
		require.EqualValues(t, 1, hello.GetRecoveredPosition().GetBootCount())
		require.EqualValues(t, 2, hello.GetPosition().GetBootCount())
		require.Len(t, hello.GetSegments(), 1)
	}

	for _, n := range c.nodes {
		n.stop()
	}
	c.startNodes(c.nodes[:]...)
	disk.attach(c.startHost("host-1"), 2)
	disk.requireContents()
}

func TestSpaceIsReclaimed(t *testing.T) {
	c := startTestCluster(t)
	disk := newTestDisk(c, 1)
	disk.attach(c.startHost("host-0"), 1)
	for range 40 { // 62 MiB over 2 MiB.
		disk.writeBlocks(400)
	}
	for _, n := range c.nodes {
		waitUntil(t, "at most 16 files of 1 MiB", func() bool {
			entries, err := os.ReadDir(filepath.Join(n.config.DataDirectory, logDirectoryName))
			return err == nil && len(entries) <= 16
		})
	}
	disk.requireContents()

	n := c.nodes[0]
	c.sendCommand(n, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Delete{Delete: &nodepb.DeleteDisks{DiskIds: []uint64{1}}}})
	newTestDisk(c, 2) // Commands apply in order.
	n.stop()
	c.startNodes(n)
	require.Len(t, c.getHello(n).GetSegments(), 1)
	require.EqualValues(t, 2, c.getHello(n).GetSegments()[0].GetDiskId())
}

func TestCorruptLogIsKeptAndRebuilt(t *testing.T) {
	c := startTestCluster(t)
	disk := newTestDisk(c, 1)
	disk.attach(c.startHost("host-0"), 1)
	disk.writeBlocks(testBlockCount)
	n := c.nodes[0]
	// A write completes at a quorum, which need not include n.
	describe := &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Describe{Describe: &nodepb.DescribeSegments{DiskId: 1}}}
	c.waitForView(n, "every write has arrived", func(view *storeView) bool {
		return view.stream.Send(describe) == nil && view.reports[1].GetLiveBytes() == testBlockCount*vdisk.BlockBytes
	})
	n.stop()
	require.NoError(t, os.Remove(filepath.Join(n.config.DataDirectory, logDirectoryName, "superblock")))
	c.startNodes(n)
	require.NotEqual(t, disk.config.Members[0].Incarnation, c.getHello(n).GetPosition().GetIncarnation())
	c.waitForView(n, "the data is kept", func(view *storeView) bool { return view.heartbeat.GetLiveBytes() >= testBlockCount*vdisk.BlockBytes })
	disk.writeBlocks(testBlockCount)

	staleConfig := disk.config
	disk.config = c.installSegment(disk.config)
	c.waitForView(n, "repaired blocks", func(view *storeView) bool { return view.heartbeat.GetRepairedBlockCount() > 0 })
	c.nodes[1].stop()
	disk.requireContents()

	// A controller that was restored from a backup learns the newer configuration.
	c.sendSegment(n, staleConfig)
	c.waitForView(n, "newer token", func(view *storeView) bool {
		return bytes.Equal(view.reports[1].GetConfiguration(), vdisk.SignToken(c.sign, disk.config))
	})
}

func TestRolledBackNodeTakesNewIncarnation(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[0]
	c.startNodes(n)
	first := c.getHello(n)
	c.sendCommand(n, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: &nodepb.AdmitStore{IsRolledBack: true}}})
	c.waitForView(n, "new incarnation", func(view *storeView) bool {
		return view.hello.GetPosition().GetIncarnation() != first.GetPosition().GetIncarnation()
	})
	second := c.getHello(n)
	n.stop()
	c.startNodes(n)
	require.Equal(t, second.GetPosition().GetIncarnation(), c.getHello(n).GetRecoveredPosition().GetIncarnation())
}

func TestLiftingLatencyReleasesRequests(t *testing.T) {
	c := startTestCluster(t)
	disk := newTestDisk(c, 1)
	disk.attach(c.startHost("host-0"), 1)
	c.setLatency(50 * time.Millisecond)
	start := time.Now()
	disk.writeBlocks(1)
	require.GreaterOrEqual(t, time.Since(start), 50*time.Millisecond)

	c.setLatency(time.Hour)
	disk.submitWrites(testBlockCount)
	time.Sleep(100 * time.Millisecond)
	require.Empty(t, disk.finished)
	c.setLatency(0)
	disk.waitForWrites(testBlockCount)
	disk.requireContents()
}

// rawConnection sends requests as a host, and reads replies only when asked.
type rawConnection struct {
	t       *testing.T
	close   func() error
	reader  *frame.Reader
	writer  *frame.Writer
	encoder wire.Encoder
	// request has the fields that all requests share.
	request wire.Message
}

func dialRaw(t *testing.T, host *testHost, n *testNode, config vdisk.SegmentConfig) *rawConnection {
	socket, err := host.transport.WithProtocols(link.Protocol.ListNames()).Dial(t.Context(), n.config.ListenAddress, pki.RoleStore, n.name)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	c := &rawConnection{t: t, close: socket.Close, reader: frame.NewReader(socket, wire.MaxFrameBytes), writer: frame.NewWriter(socket)}
	c.request = wire.Message{
		Disk: config.Disk, ConfigVersion: config.Version, Epoch: vdisk.NewEpoch(1, 1),
		Context: &wire.Context{Grant: host.signGrant(config.Disk, 1), Config: vdisk.SignToken(host.cluster.sign, config)},
	}
	require.NoError(t, c.writer.WritePreamble(wire.ProtocolName, wire.ProtocolVersion))
	require.NoError(t, c.writer.Flush())
	require.NoError(t, c.reader.ReadPreamble(wire.ProtocolName, wire.ProtocolVersion))
	return c
}

func (c *rawConnection) send(kind wire.Kind, flags wire.Flags, blockCount uint32) {
	request := c.request
	request.Kind, request.Flags, request.BlockCount = kind, flags, blockCount
	frameKind, header, data := c.encoder.Encode(&request)
	require.NoError(c.t, c.writer.Write(frameKind, header, data))
	require.NoError(c.t, c.writer.Flush())
}

// receive returns the next reply of the given kind.
func (c *rawConnection) receive(kind wire.Kind) (reply wire.Message) {
	for reply.Kind != kind {
		frameKind, payload, err := c.reader.Next()
		require.NoError(c.t, err)
		require.NoError(c.t, new(wire.Decoder).Decode(frameKind, payload, &reply))
	}
	return reply
}

func TestDelayedRequestOutlivesItsConnection(t *testing.T) {
	c := startTestCluster(t)
	config, host, n := c.createDisk(1, testBlockCount), c.startHost("host-0"), c.nodes[0]
	c.setLatency(time.Hour)
	closed := dialRaw(t, host, n, config)
	closed.send(wire.KindFence, 0, 0)
	closed.send(wire.KindPing, 0, 0)
	closed.receive(wire.KindPing) // Pings are not delayed.
	require.NoError(t, closed.close())

	c.setLatency(0)
	observer := dialRaw(t, host, n, config)
	waitUntil(t, "fence", func() bool {
		observer.send(wire.KindQuery, 0, 0)
		return observer.receive(wire.KindQuery).Body.State.Fence == closed.request.Epoch
	})
}

func TestFrozenHostBlocksNoOtherHost(t *testing.T) {
	c := startTestCluster(t)
	frozenHost, frozenDisk := c.startHost("frozen"), newTestDisk(c, 1)
	frozenDisk.attach(frozenHost, 1)
	data := buffer.Get(256 * vdisk.BlockBytes)
	frozenDisk.session.Submit([]*vdisk.Request{{Operation: vdisk.OperationWrite, BlockCount: 256, Data: data}})
	frozenDisk.waitForWrites(1)
	// Each node is asked for 512 MiB, of which nothing is read.
	for _, n := range c.nodes {
		frozen := dialRaw(t, frozenHost, n, frozenDisk.config)
		for range 512 {
			frozen.send(wire.KindRead, wire.FlagData, 256)
		}
	}
	disk := newTestDisk(c, 2)
	disk.attach(c.startHost("host-0"), 1)
	for range 5 {
		disk.writeBlocks(400)
		disk.requireContents()
	}
	require.Less(t, measureHeapBytes(), uint64(768<<20))
}

func TestControlRequestsGoFirst(t *testing.T) {
	requests := []wire.Message{
		{Kind: wire.KindWrite, ID: 3}, {Kind: wire.KindFence, ID: 1}, {Kind: wire.KindRead, ID: 4},
		{Kind: wire.KindZero, ID: 5}, {Kind: wire.KindRegister, ID: 2},
	}
	require.Equal(t, 2, moveControlFirst(requests))
	for i, request := range requests {
		require.EqualValues(t, i+1, request.ID)
	}
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	c := newTestCluster(t)
	running, stopped := c.nodes[0], c.nodes[1]
	c.startNodes(running, stopped)
	stopped.stop()
	for expectedText, change := range map[string]func(*Config){
		"--data-directory is required": func(config *Config) { config.DataDirectory = "" },
		"another node is using it":     func(config *Config) { config.DataDirectory = running.config.DataDirectory },
		`belongs to node "store-1"`:    func(config *Config) { config.DataDirectory = stopped.config.DataDirectory },
		"--log-file-size":              func(config *Config) { config.LogFileSize = 1000 },
		`--advertise "0.0.0.0:1"`:      func(config *Config) { config.AdvertiseAddress = "0.0.0.0:1" },
		"--listen":                     func(config *Config) { config.ListenAddress = running.config.ListenAddress },
		`has role "host"`:              func(config *Config) { config.Credentials = c.authority.Issue(pki.RoleHost, "host-0") },
	} {
		config := c.nodes[2].config
		change(&config)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		require.ErrorContains(t, Run(ctx, config), expectedText)
		cancel()
	}

	var config Config
	flags := pflag.NewFlagSet("store", pflag.ContinueOnError)
	config.BindFlags(flags)
	require.NoError(t, flags.Parse([]string{"--repair-rate", "2MiB"}))
	require.EqualValues(t, 2<<20, config.RepairRate)
	require.ErrorContains(t, flags.Set("scrub-rate", "fast"), "expected a size")
}
