package qemu

import (
	"context"
	"encoding/binary"
	"fmt"

	"drainless/internal/vmm"
)

// nicQueueCount covers a NIC's receive, transmit and control queues.
const nicQueueCount = 3

type ringSizes struct {
	Current uint16 `json:"vring-num"`
	Max     uint16 `json:"vring-num-default"`
}

// listNICRingSizes uses a command that QEMU calls unstable. If it refuses that, the
// sizes are zero, and only the load of a migration checks them.
func (i *instance) listNICRingSizes(ctx context.Context) ([]ringSizes, error) {
	sizes := make([]ringSizes, i.nicCount*nicQueueCount)
	for index := range sizes {
		path := fmt.Sprintf("/machine/peripheral/%s%d/virtio-backend", nicIDPrefix, index/nicQueueCount)
		err := i.qmp.execute(ctx, "x-query-virtio-queue-status", object{"path": path, "queue": index % nicQueueCount}, &sizes[index])
		if err != nil && !isRefusal(err) {
			return nil, err
		}
	}
	return sizes, nil
}

// offerNICRings lets the destination refuse the guest's rings before pre-copy. They are not
// in the machine's description, because they change whenever the guest resets a NIC.
func (o *outgoing) offerNICRings(ctx context.Context, stream vmm.Stream) error {
	sizes, err := o.instance.listNICRingSizes(ctx)
	if err != nil || len(sizes) == 0 {
		return err
	}
	var payload []byte
	for _, size := range sizes {
		payload = binary.LittleEndian.AppendUint16(payload, size.Current)
	}
	if err := o.sendChunk(chunkNICRings, payload); err != nil {
		return err
	}
	_, err = stream.WaitForChunkAck()
	return err
}

// checkNICRings compares the payload of chunkNICRings with the rings of this QEMU.
func (in *incoming) checkNICRings(payload []byte) error {
	for index, sizes := range in.nicRingLimits[:min(len(in.nicRingLimits), len(payload)/2)] {
		if size := binary.LittleEndian.Uint16(payload[2*index:]); sizes.Max != 0 && size > sizes.Max {
			return fmt.Errorf("%w: queue %d of the guest's NIC %d has %d entries, and its QEMU loads at most %d; the VM can run there after 'vm stop' and 'vm start'",
				vmm.ErrIncompatible, index%nicQueueCount, index/nicQueueCount, size, sizes.Max)
		}
	}
	return nil
}
