package storetest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// codecLink connects a client to a node through the codec, without the scheduler.
type codecLink struct {
	node     *storetest.Node
	endpoint wire.Endpoint
	accepted *replica.Connection
	encoders [2]wire.Encoder
	decoders [2]wire.Decoder
	batch    [128]wire.Message
	frame    []byte
}

func (*codecLink) Wake()  {}
func (*codecLink) Close() {}

func (l *codecLink) transmit(direction int, source wire.Source, receive func([]wire.Message)) {
	for batch := source.Collect(l.batch[:0]); len(batch) > 0; batch = source.Collect(l.batch[:0]) {
		for index := range batch {
			kind, header, data := l.encoders[direction].Encode(&batch[index])
			l.frame = append(append(l.frame[:0], header...), data...)
			batch[index].Release()
			if err := l.decoders[direction].Decode(kind, l.frame, &batch[index]); err != nil {
				panic(err)
			}
		}
		receive(batch)
	}
}

func (l *codecLink) exchange() {
	l.transmit(0, l.endpoint, l.accepted.Handle)
	position, err := l.node.Engine.Commit()
	if err == nil {
		_, err = l.node.Engine.Maintain()
	}
	if err != nil {
		panic(err)
	}
	l.node.Replica.NotifyDurable(position)
	l.transmit(1, l.accepted, l.endpoint.Receive)
}

// BenchmarkRequest measures the processor time of one 4 KiB request in the client,
// the codec, three replicas and their engines. The in-memory file system
// allocates each page that it stores.
func BenchmarkRequest(b *testing.B) {
	const blockCount, depth = 4096, 128
	for name, operation := range map[string]vdisk.Operation{"read": vdisk.OperationRead, "write": vdisk.OperationWrite} {
		b.Run(name, func(b *testing.B) {
			cluster := storetest.New(storetest.NewScheduler(1), storetest.Config{})
			disk := cluster.Authority.CreateDisk(blockCount, blockCount)
			var links []*codecLink
			attachment, err := client.New(client.Environment{
				Verifier: storetest.Verify, Now: cluster.Now, ScheduleTick: func(time.Duration) {},
				Dial: func(name, _ string, endpoint wire.Endpoint) wire.Link {
					node := cluster.GetNode(name)
					links = append(links, &codecLink{node: node, endpoint: endpoint, accepted: node.Replica.Accept(replica.RoleHost, "a", func() {})})
					return links[len(links)-1]
				},
			}).Attach(client.Config{Grant: cluster.Authority.IssueGrant(disk, "a"), Segments: disk.Tokens, State: make([]byte, client.StateBytes)})
			require.NoError(b, err)
			pendingCount := 0
			session, err := attachment.Start(vdisk.StartRecovery, func(finished []*vdisk.Request) {
				pendingCount -= len(finished)
				for _, request := range finished {
					if request.Operation == vdisk.OperationRead {
						request.Data.Release()
					}
				}
			})
			require.NoError(b, err)
			run := func(requests ...*vdisk.Request) {
				session.Submit(requests)
				for pendingCount = len(requests); pendingCount > 0; {
					for _, link := range links {
						link.exchange()
					}
				}
			}
			for _, link := range links {
				link.endpoint.SetConnected(true)
			}
			for block := uint64(0); block < blockCount; block += depth {
				run(newWrite(block, depth, 1))
			}
			requests := make([]*vdisk.Request, depth)
			for index := range requests {
				requests[index] = newWrite(0, 1, 2)
				requests[index].Operation = operation
			}
			b.ReportAllocs()
			b.ResetTimer()
			for range (b.N + depth - 1) / depth {
				for _, request := range requests {
					request.FirstBlock = cluster.Random.Uint64N(blockCount)
				}
				run(requests...)
			}
		})
	}
}

// BenchmarkSimulatedHandoff measures the store's cost of one handoff in a
// simulation, with one replayed write and one read.
func BenchmarkSimulatedHandoff(b *testing.B) {
	f := newFixture(b)
	o := f.coldStart("host-0")
	for index := 1; b.Loop(); index++ {
		source := o
		o = f.handOff(source, fmt.Sprintf("host-%d", index%2), newWrite(0, 1, 1), newRead(1, 1))
		source.host.Client.Close()
	}
}
