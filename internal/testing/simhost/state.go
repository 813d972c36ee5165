package simhost

import (
	"encoding/binary"

	"drainless/internal/rpc/vdisk"
)

// storeStateFormat is the format of the store client's state for a disk that has had no learner.
const storeStateFormat = 2

// exportStoreState returns what the store client of grant would, after a write to each running member.
func (w *World) exportStoreState(grant vdisk.Grant) (encoded []byte) {
	words := []uint64{storeStateFormat, uint64(grant.Disk), uint64(vdisk.NewEpoch(grant.Number, 1)), 1}
	var tags []uint64
	for _, packed := range w.listSegments(grant.Disk) {
		words = append(words, 0, 0, 0, 0) // The seal.
		for _, member := range &w.configs.templates[packed.templateIndex].Members {
			s := w.stores[member.Node]
			position := s.image.position
			if s.isUp {
				position.LogPosition++
			}
			words, tags = append(words, position.Incarnation, s.image.boots[len(s.image.boots)-1].Id, position.LogPosition), append(tags, position.Tag)
		}
	}
	for _, word := range append(words, tags...) {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return encoded
}
