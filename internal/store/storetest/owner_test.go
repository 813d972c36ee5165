package storetest_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
)

// value names the contents of a block. Zero is a block of zeros.
type value = uint64

func newBlock(content value) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, content), vdisk.BlockBytes/8)
}

// parseBlocks returns the value of each block of a read, and panics on a torn block.
func parseBlocks(request *vdisk.Request) []value {
	var values []value
	for block := range slices.Chunk(request.Data.Bytes, vdisk.BlockBytes) {
		if !bytes.Equal(block[8:], block[:len(block)-8]) {
			panic(fmt.Sprintf("read of block %d returned a torn block", request.FirstBlock))
		}
		values = append(values, binary.LittleEndian.Uint64(block))
	}
	return values
}

func newRead(firstBlock uint64, blockCount int) *vdisk.Request {
	return &vdisk.Request{Operation: vdisk.OperationRead, FirstBlock: firstBlock, BlockCount: uint32(blockCount)}
}

// newWrite returns a write of content to each block, or a zero request.
func newWrite(firstBlock uint64, blockCount int, content value) *vdisk.Request {
	request := &vdisk.Request{Operation: vdisk.OperationZero, FirstBlock: firstBlock, BlockCount: uint32(blockCount)}
	if content != 0 {
		request.Operation, request.Data = vdisk.OperationWrite, buffer.Get(blockCount*vdisk.BlockBytes)
		data := request.Data.Bytes
		binary.LittleEndian.PutUint64(data, content)
		for filled := 8; filled < len(data); filled *= 2 {
			copy(data[filled:], data[:filled])
		}
	}
	return request
}

// owner is one holder of a grant, with what survives a crash of its agent.
type owner struct {
	cluster *storetest.Cluster
	grant   []byte
	tokens  [][]byte
	state   []byte

	host       *storetest.Host
	attachment *client.Attachment
	session    vdisk.Session

	heldEpoch, deposingEpoch vdisk.Epoch
	onHeld                   func()
}

func newOwner(cluster *storetest.Cluster, host *storetest.Host, grant []byte, tokens [][]byte) *owner {
	o := &owner{cluster: cluster, grant: grant, tokens: slices.Clone(tokens), state: make([]byte, client.StateBytes), host: host}
	o.attach()
	return o
}

func (o *owner) attach() {
	var err error
	o.attachment, err = o.host.Client.Attach(client.Config{
		Grant: o.grant, Segments: o.tokens, State: o.state,
		OnHeld: func(epoch vdisk.Epoch) {
			if o.heldEpoch = epoch; o.onHeld != nil {
				o.onHeld()
			}
		},
		OnDeposed: func(fence vdisk.Epoch) { o.deposingEpoch = fence },
	})
	if err != nil {
		panic(err)
	}
}

func (o *owner) restartAgent() {
	o.host.Crash()
	o.host, o.session, o.deposingEpoch = o.cluster.NewHost(o.host.Name), nil, 0
	o.attach()
}

func (o *owner) isHolding() bool { return o.heldEpoch == o.attachment.GetEpoch() && o.heldEpoch != 0 }
