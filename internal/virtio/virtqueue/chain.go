package virtqueue

import (
	"errors"
	"fmt"
)

// MaxChainDescriptors bounds the buffers of one request. It is independent of
// the queue size, which some drivers exceed in indirect tables.
const MaxChainDescriptors = 2048

// Chain is a validated host copy of a descriptor chain.
type Chain struct {
	// Segments has the device-readable buffers, then the device-writable ones.
	// None is empty. Offsets into a chain count through their concatenation.
	Segments      []Segment
	ReadableBytes uint64
	WritableBytes uint64
}

// ReadChain fills chain from the descriptors that start at head. It reuses the
// capacity of chain.Segments and reads each descriptor once.
func (d *Device) ReadChain(head uint16, chain *Chain) error {
	*chain = Chain{Segments: chain.Segments[:0]}
	table, index := d.descriptors, int(head)
	isIndirect, hasWritable := false, false
	for descriptorCount := 0; descriptorCount < MaxChainDescriptors; {
		if index >= len(table)/DescriptorBytes {
			return fmt.Errorf("descriptor index %d is outside a table of %d", index, len(table)/DescriptorBytes)
		}
		descriptor := decodeDescriptor(table[index*DescriptorBytes:])
		if descriptor.Flags&FlagIndirect != 0 {
			if isIndirect {
				return errors.New("an indirect table contains an indirect descriptor")
			}
			var err error
			if table, err = d.getIndirectTable(descriptor); err != nil {
				return err
			}
			isIndirect, index = true, 0
			continue
		}
		if err := d.memory.CheckRange(descriptor.Address, uint64(descriptor.Length)); err != nil {
			return fmt.Errorf("descriptor %d of %d bytes: %w", index, descriptor.Length, err)
		}
		switch {
		case descriptor.Flags&FlagWrite != 0:
			hasWritable = true
			chain.WritableBytes += uint64(descriptor.Length)
		case hasWritable:
			return fmt.Errorf("readable descriptor %d follows a writable one", index)
		default:
			chain.ReadableBytes += uint64(descriptor.Length)
		}
		if descriptor.Length > 0 {
			chain.Segments = append(chain.Segments, Segment{descriptor.Address, descriptor.Length})
		}
		if descriptor.Flags&FlagNext == 0 {
			return nil
		}
		index = int(descriptor.Next)
		descriptorCount++
	}
	return fmt.Errorf("the chain has a loop or more than %d descriptors", MaxChainDescriptors)
}

func (d *Device) getIndirectTable(descriptor Descriptor) ([]byte, error) {
	if descriptor.Flags&FlagNext != 0 {
		return nil, errors.New("a descriptor has both the INDIRECT and the NEXT flag")
	}
	if descriptor.Length == 0 || descriptor.Length%DescriptorBytes != 0 {
		return nil, fmt.Errorf("indirect table length %d is not a positive multiple of %d", descriptor.Length, DescriptorBytes)
	}
	table, err := d.memory.GetSlice(descriptor.Address, uint64(descriptor.Length))
	if err != nil {
		return nil, fmt.Errorf("indirect table: %w", err)
	}
	return table, nil
}

// CopyFromChain fills destination from the bytes of chain at offset.
func (d *Device) CopyFromChain(chain *Chain, offset uint64, destination []byte) error {
	return d.copyChain(chain, offset, destination, false)
}

// CopyToChain writes source to the bytes of chain at offset, which must not be
// below chain.ReadableBytes, and marks them dirty.
func (d *Device) CopyToChain(chain *Chain, offset uint64, source []byte) error {
	if offset < chain.ReadableBytes {
		return fmt.Errorf("chain offset %d is not device-writable", offset)
	}
	return d.copyChain(chain, offset, source, true)
}

func (d *Device) copyChain(chain *Chain, offset uint64, bytes []byte, isWrite bool) error {
	for _, segment := range chain.Segments {
		if len(bytes) == 0 {
			break
		}
		if offset >= uint64(segment.Length) {
			offset -= uint64(segment.Length)
			continue
		}
		length := min(uint64(len(bytes)), uint64(segment.Length)-offset)
		var err error
		if isWrite {
			err = d.memory.Write(segment.Address+offset, bytes[:length])
		} else {
			err = d.memory.Read(segment.Address+offset, bytes[:length])
		}
		if err != nil {
			return err
		}
		bytes, offset = bytes[length:], 0
	}
	if len(bytes) > 0 {
		return fmt.Errorf("%d bytes are beyond the end of the chain", len(bytes))
	}
	return nil
}
