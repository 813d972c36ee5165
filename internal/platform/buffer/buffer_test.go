package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDetachCopiesOnlyBorrowedBytes(t *testing.T) {
	source := []byte("payload")
	borrowed := Borrow(source)
	require.Same(t, &source[0], &borrowed.Bytes[0])
	detached := borrowed.Detach()
	clear(source)
	require.Equal(t, "payload", string(detached.Bytes))
	require.Same(t, detached, detached.Detach())
	detached.Release()
	require.Nil(t, (*Buffer)(nil).Detach())
}
