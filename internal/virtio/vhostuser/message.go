// Package vhostuser implements the vhost-user protocol for a block device: the
// messages, a back end that serves a blk.Device, and a front end.
package vhostuser

import (
	"encoding/binary"
	"fmt"

	"drainless/internal/virtio/guestmem"
)

// Virtio feature bits that vhost-user defines.
const (
	featureLogAll           uint64 = 1 << 26
	featureProtocolFeatures uint64 = 1 << 30
)

// Protocol feature bits.
const (
	protocolMultiqueue        uint64 = 1 << 0
	protocolLogSharedMemory   uint64 = 1 << 1
	protocolReplyAck          uint64 = 1 << 3
	protocolBackendRequests   uint64 = 1 << 5
	protocolConfig            uint64 = 1 << 9
	protocolInflight          uint64 = 1 << 12
	protocolMemorySlots       uint64 = 1 << 15
	protocolVringBaseInflight uint64 = 1 << 20
	protocolSkipDrain         uint64 = 1 << 23

	// requiredProtocolFeatures are those that Frontend uses.
	requiredProtocolFeatures = protocolMultiqueue | protocolLogSharedMemory | protocolReplyAck | protocolConfig | protocolInflight
)

type requestCode uint32

const (
	getFeatures           requestCode = 1
	setFeatures           requestCode = 2
	setOwner              requestCode = 3
	setMemoryTable        requestCode = 5
	setLogBase            requestCode = 6
	setLogFD              requestCode = 7
	setVringSize          requestCode = 8
	setVringAddress       requestCode = 9
	setVringBase          requestCode = 10
	getVringBase          requestCode = 11
	setVringKick          requestCode = 12
	setVringCall          requestCode = 13
	setVringError         requestCode = 14
	getProtocolFeatures   requestCode = 15
	setProtocolFeatures   requestCode = 16
	getQueueCount         requestCode = 17
	setVringEnable        requestCode = 18
	setBackendRequestFD   requestCode = 21
	getConfig             requestCode = 24
	setConfig             requestCode = 25
	getInflightFD         requestCode = 31
	setInflightFD         requestCode = 32
	getMaxMemorySlots     requestCode = 36
	addMemoryRegion       requestCode = 37
	removeMemoryRegion    requestCode = 38
	getVringBaseSkipDrain requestCode = 45
)

// requestType is what both sides know about a request code.
type requestType struct {
	name string
	// payloadBytes is the minimum size of the request's payload.
	payloadBytes int
	// hasReply is true if the back end replies even without flagNeedReply.
	hasReply bool
}

var requestTypes = map[requestCode]requestType{
	getFeatures:           {"GET_FEATURES", 0, true},
	setFeatures:           {"SET_FEATURES", 8, false},
	setOwner:              {"SET_OWNER", 0, false},
	setMemoryTable:        {"SET_MEM_TABLE", 8, false},
	setLogBase:            {"SET_LOG_BASE", 16, true},
	setLogFD:              {"SET_LOG_FD", 0, false},
	setVringSize:          {"SET_VRING_NUM", 8, false},
	setVringAddress:       {"SET_VRING_ADDR", 40, false},
	setVringBase:          {"SET_VRING_BASE", 8, false},
	getVringBase:          {"GET_VRING_BASE", 8, true},
	setVringKick:          {"SET_VRING_KICK", 8, false},
	setVringCall:          {"SET_VRING_CALL", 8, false},
	setVringError:         {"SET_VRING_ERR", 8, false},
	getProtocolFeatures:   {"GET_PROTOCOL_FEATURES", 0, true},
	setProtocolFeatures:   {"SET_PROTOCOL_FEATURES", 8, false},
	getQueueCount:         {"GET_QUEUE_NUM", 0, true},
	setVringEnable:        {"SET_VRING_ENABLE", 8, false},
	setBackendRequestFD:   {"SET_BACKEND_REQ_FD", 0, false},
	getConfig:             {"GET_CONFIG", configHeaderBytes, true},
	setConfig:             {"SET_CONFIG", configHeaderBytes, false},
	getInflightFD:         {"GET_INFLIGHT_FD", 20, true},
	setInflightFD:         {"SET_INFLIGHT_FD", 20, false},
	getMaxMemorySlots:     {"GET_MAX_MEM_SLOTS", 0, true},
	addMemoryRegion:       {"ADD_MEM_REG", 8 + regionBytes, false},
	removeMemoryRegion:    {"REM_MEM_REG", 8 + regionBytes, false},
	getVringBaseSkipDrain: {"GET_VRING_BASE_SKIP_DRAIN", 8, true},
}

func (c requestCode) String() string {
	if request, isKnown := requestTypes[c]; isKnown {
		return request.name
	}
	return fmt.Sprintf("request %d", uint32(c))
}

// Header flags.
const (
	protocolVersion = 1
	versionMask     = 3
	flagReply       = 4
	flagNeedReply   = 8
)

const (
	headerBytes        = 12
	configHeaderBytes  = 12
	maxConfigBytes     = 256
	maxPayloadBytes    = configHeaderBytes + maxConfigBytes
	maxRegionCount     = 8
	maxMemorySlotCount = 32
	regionBytes        = 32
	// maxDomainSlotCount covers the 256 memory devices and 128 NUMA nodes that QEMU allows.
	maxDomainSlotCount = 509
	// The payload of SET_VRING_KICK, SET_VRING_CALL and SET_VRING_ERR.
	vringIndexMask = 0xff
	vringFlagNoFD  = 0x100
	// vringFlagLog in SET_VRING_ADDR asks for dirty logging of the used ring.
	vringFlagLog = 1
)

var byteOrder = binary.NativeEndian

type message struct {
	code    requestCode
	flags   uint32
	payload []byte
	fds     []int
}

// getUint32 and getUint64 return the payload field at offset.
func (m *message) getUint32(offset int) uint32 { return byteOrder.Uint32(m.payload[offset:]) }
func (m *message) getUint64(offset int) uint64 { return byteOrder.Uint64(m.payload[offset:]) }

// countFDs returns how many file descriptors accompany the message.
func (m *message) countFDs() int {
	if m.flags&flagReply != 0 {
		if m.code == getInflightFD {
			return 1
		}
		return 0
	}
	switch m.code {
	case setLogBase, setLogFD, setBackendRequestFD, setInflightFD, addMemoryRegion:
		return 1
	case setMemoryTable:
		return int(m.getUint32(0))
	case setVringKick, setVringCall, setVringError:
		if m.getUint64(0)&vringFlagNoFD == 0 {
			return 1
		}
	}
	return 0
}

// packUint32s returns the 64-bit word that has the same encoding as first followed by second.
func packUint32s(first, second uint32) uint64 { return uint64(first) | uint64(second)<<32 }

func encodeWords(words ...uint64) []byte {
	payload := make([]byte, 0, 8*len(words))
	for _, word := range words {
		payload = byteOrder.AppendUint64(payload, word)
	}
	return payload
}

func encodeVringState(queueIndex int, value uint32) []byte {
	return encodeWords(packUint32s(uint32(queueIndex), value))
}

// encodeInflight returns the 24-byte payload of GET_INFLIGHT_FD and SET_INFLIGHT_FD.
func encodeInflight(sizeBytes, offset uint64, queueCount, queueSize uint16) []byte {
	return encodeWords(sizeBytes, offset, uint64(queueCount)|uint64(queueSize)<<16)
}

func encodeMemoryTable(regions []guestmem.Region) []byte {
	words := []uint64{uint64(len(regions))}
	for _, region := range regions {
		words = append(words, region.GuestAddress, region.SizeBytes, region.UserAddress, region.FileOffset)
	}
	return encodeWords(words...)
}

func decodeMemoryTable(m *message) ([]guestmem.Region, error) {
	regionCount := int(m.getUint32(0))
	if regionCount == 0 || len(m.payload) < 8+regionCount*regionBytes {
		return nil, fmt.Errorf("region count %d is invalid for a payload of %d bytes", regionCount, len(m.payload))
	}
	regions := make([]guestmem.Region, regionCount)
	for index := range regions {
		regions[index] = decodeRegion(m, 8+index*regionBytes)
	}
	return regions, nil
}

func decodeRegion(m *message, offset int) guestmem.Region {
	return guestmem.Region{
		GuestAddress: m.getUint64(offset),
		SizeBytes:    m.getUint64(offset + 8),
		UserAddress:  m.getUint64(offset + 16),
		FileOffset:   m.getUint64(offset + 24),
	}
}
