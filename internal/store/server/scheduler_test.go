package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const bulkBlockCount = 256

// submitBulkWrites zeroes the first MiB count times, with a payload.
func (d *testDisk) submitBulkWrites(count int) {
	data := buffer.Get(bulkBlockCount * vdisk.BlockBytes)
	clear(data.Bytes)
	clear(d.stamps[:bulkBlockCount])
	for range count {
		d.session.Submit([]*vdisk.Request{{Operation: vdisk.OperationWrite, BlockCount: bulkBlockCount, Data: data}})
	}
}

// This is the path of a host of the previous release, which has one connection.
func TestReadOvertakesAnotherDisksScanOnItsConnection(t *testing.T) {
	const scanCount = 256
	c := startTestCluster(t)
	host, scanned, quiet := c.startHost("host-0"), newTestDisk(c, 1), newTestDisk(c, 2)
	scanned.attach(host, 1)
	scanned.submitBulkWrites(1)
	scanned.waitForWrites(1)
	raw, observer := dialRaw(t, host, c.nodes[0], scanned.config), dialRaw(t, host, c.nodes[0], quiet.config)
	waitUntil(t, "the write on this node", func() bool {
		raw.send(wire.KindRead, wire.FlagData, bulkBlockCount)
		return raw.receive(wire.KindRead).Data != nil
	})
	for range scanCount {
		raw.send(wire.KindRead, wire.FlagData, bulkBlockCount)
	}
	raw.request = observer.request
	raw.send(wire.KindRead, wire.FlagData, 1)
	waitUntil(t, "the fence of the small read, with no reply read", func() bool {
		observer.send(wire.KindQuery, 0, 0)
		return observer.receive(wire.KindQuery).Body.State.Fence == raw.request.Epoch
	})
	for index := range scanCount + 1 {
		if raw.receive(wire.KindRead).Disk == quiet.config.Disk {
			require.Less(t, index, scanCount/2)
		}
	}
}

func TestBulkAndSparseDisksKeepTheirDataAcrossRestarts(t *testing.T) {
	c := startTestCluster(t)
	host, bulk, quiet := c.startHost("host-0"), newTestDisk(c, 1), newTestDisk(c, 2)
	bulk.attach(host, 1)
	quiet.attach(host, 1)
	for _, n := range c.nodes {
		bulk.submitBulkWrites(24)
		bulk.submitWrites(300)
		quiet.writeBlocks(4)
		n.stop()
		c.startNodes(n)
		quiet.writeBlocks(4)
		bulk.waitForWrites(24 + 300)
		bulk.requireContents()
		quiet.requireContents()
	}
}
