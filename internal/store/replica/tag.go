package replica

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"drainless/internal/store/wire"
)

// tagKey is the secret of one disk. Every copy of that disk has it, so a
// rolled-back node can verify the positions that it has lost.
type tagKey [2]uint64

// tagBuffer is scratch memory. It would escape if it were a local variable.
type tagBuffer [aes.BlockSize]byte

// tagger authenticates the positions that the node gives to hosts. It is safe
// for concurrent use.
type tagger struct{ block cipher.Block }

func newTagger(key tagKey) (tagger, error) {
	var buffer tagBuffer
	buffer.xorWords(key[0], key[1])
	block, err := aes.NewCipher(buffer[:])
	return tagger{block}, err
}

// computeTag returns 64 bits of the AES CBC-MAC of position. That MAC is secure
// because every message has the same length.
func (t tagger) computeTag(position wire.Position, buffer *tagBuffer) uint64 {
	*buffer = tagBuffer{}
	buffer.xorWords(position.Incarnation, position.Boot)
	t.block.Encrypt(buffer[:], buffer[:])
	buffer.xorWords(position.Log, 0)
	t.block.Encrypt(buffer[:], buffer[:])
	return binary.LittleEndian.Uint64(buffer[:])
}

func (b *tagBuffer) xorWords(low, high uint64) {
	binary.LittleEndian.PutUint64(b[:], binary.LittleEndian.Uint64(b[:])^low)
	binary.LittleEndian.PutUint64(b[8:], binary.LittleEndian.Uint64(b[8:])^high)
}
