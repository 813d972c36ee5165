package engine_test

import (
	"bytes"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
	"drainless/internal/testing/history"
)

// writeOrder has indexes of a guest's records.
type writeOrder struct {
	// lastSubmissions has, for each block, the latest submission of a write that has completed.
	lastSubmissions map[uint64]int
	completions     map[history.RequestID]int
}

// readWriteOrder requires a VM that has had one process, one disk, and writes of one block.
func (c *largeCluster) readWriteOrder(vmName string) writeOrder {
	order := writeOrder{lastSubmissions: map[uint64]int{}, completions: map[history.RequestID]int{}}
	paths, err := filepath.Glob(filepath.Join(c.HistoryDirectory, "*"))
	require.NoError(c.T, err)
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return !history.IsGuestFile(path) }) {
		contents, err := os.ReadFile(path)
		require.NoError(c.T, err)
		reader, err := history.NewGuestReader(bytes.NewReader(contents))
		require.NoError(c.T, err)
		type pendingWrite struct {
			block uint64
			index int
		}
		pending := map[history.RequestID]pendingWrite{}
		for index := 0; reader.Header.VMName == vmName; index++ {
			record, err := reader.ReadRecord()
			if err != nil {
				require.ErrorIs(c.T, err, io.EOF)
				break
			}
			if record.Kind == history.KindSubmission && record.Submission.Operation == history.OperationWrite {
				pending[record.Submission.ID] = pendingWrite{record.Submission.FirstBlock, index}
			} else if write, exists := pending[record.Completion.ID]; exists && record.Kind == history.KindCompletion {
				order.completions[record.Completion.ID] = index
				order.lastSubmissions[write.block] = max(order.lastSubmissions[write.block], write.index)
			}
		}
	}
	return order
}

// requireLastWrites reads each block that the deleted VM has written. The guest's own
// read-back would take hours, since it tracks its writes in large ranges.
func (c *largeCluster) requireLastWrites(vmName, diskName string) {
	order := c.readWriteOrder(vmName)
	require.NotEmpty(c.T, order.lastSubmissions)
	grant, err := c.Operator.GrantDisk(c.Context, &apiv1.GrantDiskRequest{Name: diskName})
	require.NoError(c.T, err)
	storePool := pool.New(pool.Config{Transport: c.Transport, Verifier: c.Transport.GrantVerifier()})
	defer storePool.Close()
	const batchSize = 64
	events := make(chan struct{}, batchSize)
	attachment, err := storePool.Attach(client.Config{
		Grant: grant.Grant, Segments: grant.Segments, State: make([]byte, client.StateBytes),
		OnHeld: func(vdisk.Epoch) { events <- struct{}{} }, OnDeposed: func(vdisk.Epoch) {},
	})
	require.NoError(c.T, err)
	require.NoError(c.T, attachment.ImportPreviousStates(grant))
	attachment.Register(func(client.Registration, error) { events <- struct{}{} })
	c.WaitForSignal("the grant is registered", events)
	session, err := attachment.Start(vdisk.StartRecovery, func(finished []*vdisk.Request) {
		for range finished {
			events <- struct{}{}
		}
	})
	require.NoError(c.T, err)
	session.EndReplay()
	c.WaitForSignal("the disk is held", events)
	for blocks := range slices.Chunk(slices.Collect(maps.Keys(order.lastSubmissions)), batchSize) {
		var reads []*vdisk.Request
		for _, block := range blocks {
			reads = append(reads, &vdisk.Request{Operation: vdisk.OperationRead, FirstBlock: block, BlockCount: 1})
		}
		session.Submit(slices.Clone(reads))
		for range reads {
			c.WaitForSignal("a read has completed", events)
		}
		for _, read := range reads {
			require.NoError(c.T, read.Err)
			stamp := history.ParseBlock(read.Data.Bytes, grant.Disk.Id, read.FirstBlock*history.BlockBytes)
			require.Equal(c.T, history.StampValid, stamp.Kind, "block %d", read.FirstBlock)
			if index, hasCompleted := order.completions[stamp.WriteID]; hasCompleted {
				require.Greater(c.T, index, order.lastSubmissions[read.FirstBlock], "block %d has the overwritten write %s", read.FirstBlock, stamp.WriteID)
			}
			read.Data.Release()
		}
	}
	session.Stop()
	_, err = c.Operator.ReleaseDisk(c.Context, &apiv1.ReleaseDiskRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, StoreState: attachment.ExportState()})
	require.NoError(c.T, err)
	c.T.Logf("%d written blocks were read back", len(order.lastSubmissions))
}
