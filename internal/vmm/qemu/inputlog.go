package qemu

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
)

const (
	// inputLogFileName has the recent requests, so that the next agent recognizes a repetition.
	inputLogFileName = "console.requests"
	// rememberedInputCount is the number of requests whose repetition has no effect.
	rememberedInputCount = 100_000
	// inputRequestBytes is the size of an encoded inputRequest. It divides a page, so a write is never partial.
	inputRequestBytes = 16
)

// inputRequest is the result of one request for console input.
type inputRequest struct {
	id            uint64
	acceptedBytes int
	// sequence numbers the requests of one inputLog from 1. It is 0 in an unused slot.
	sequence uint64
}

func appendInputRequest(encoded []byte, r inputRequest) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, r.id), r.sequence<<16|uint64(r.acceptedBytes))
}

// decodeInputRequests ignores an incomplete request at the end.
func decodeInputRequests(encoded []byte) (requests []inputRequest) {
	for ; len(encoded) >= inputRequestBytes; encoded = encoded[inputRequestBytes:] {
		word := binary.LittleEndian.Uint64(encoded[8:])
		requests = append(requests, inputRequest{id: binary.LittleEndian.Uint64(encoded), acceptedBytes: int(uint16(word)), sequence: word >> 16})
	}
	return requests
}

// inputLog has the last rememberedInputCount requests. Its file is a ring buffer that is updated
// in place, and wraps early if it cannot grow. It is not safe for concurrent use.
type inputLog struct {
	path string
	// requests is sorted by sequence.
	requests      []inputRequest
	nextSlotIndex int
}

// allocateFile reserves the file's inode and first page, and keeps its contents.
func (l *inputLog) allocateFile() error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		_, err = file.Write(zeroPage[:])
	}
	return errors.Join(err, file.Close())
}

func (l *inputLog) loadFile() error {
	if err := l.allocateFile(); err != nil {
		return err
	}
	contents, err := os.ReadFile(l.path)
	if err != nil {
		return err
	}
	slots := decodeInputRequests(contents)
	l.requests = slices.DeleteFunc(slices.Clone(slots), func(r inputRequest) bool { return r.sequence == 0 })
	slices.SortFunc(l.requests, func(a, b inputRequest) int { return cmp.Compare(a.sequence, b.sequence) })
	if l.nextSlotIndex = 0; len(l.requests) > 0 {
		l.nextSlotIndex = slices.Index(slots, l.getLastRequest()) + 1
	}
	return nil
}

// getLastRequest returns the zero value for an empty log.
func (l *inputLog) getLastRequest() (last inputRequest) {
	if len(l.requests) > 0 {
		last = l.requests[len(l.requests)-1]
	}
	return last
}

func (l *inputLog) findRequest(id uint64) (request inputRequest, isFound bool) {
	if index := slices.IndexFunc(l.requests, func(r inputRequest) bool { return r.id == id }); index >= 0 {
		return l.requests[index], true
	}
	return request, false
}

// addRequests saves requests with new sequence numbers.
func (l *inputLog) addRequests(requests ...inputRequest) error {
	file, err := os.OpenFile(l.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, request := range requests {
		request.sequence = l.getLastRequest().sequence + 1
		slotIndex := l.nextSlotIndex % rememberedInputCount
		if writeSlot(file, slotIndex, request) != nil {
			slotIndex = 0
			if err := writeSlot(file, slotIndex, request); err != nil {
				return fmt.Errorf("save the console request %d: %w", request.id, err)
			}
		}
		l.requests, l.nextSlotIndex = append(l.requests[max(0, len(l.requests)+1-rememberedInputCount):], request), slotIndex+1
	}
	return nil
}

// removeLastRequest undoes the last addition. The log must not be empty.
func (l *inputLog) removeLastRequest() error {
	l.requests, l.nextSlotIndex = l.requests[:len(l.requests)-1], l.nextSlotIndex-1
	file, err := os.OpenFile(l.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(writeSlot(file, l.nextSlotIndex, inputRequest{}), file.Close())
}

func writeSlot(file *os.File, slotIndex int, request inputRequest) error {
	_, err := file.WriteAt(appendInputRequest(nil, request), int64(slotIndex)*inputRequestBytes)
	return err
}

// encodeRequestsAfter returns the requests that follow sequence, and the last sequence number.
func (l *inputLog) encodeRequestsAfter(sequence uint64) (encoded []byte, lastSequence uint64) {
	index, _ := slices.BinarySearchFunc(l.requests, sequence+1, func(r inputRequest, target uint64) int { return cmp.Compare(r.sequence, target) })
	for _, request := range l.requests[index:] {
		encoded = appendInputRequest(encoded, request)
	}
	return encoded, l.getLastRequest().sequence
}
