package apicall

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
)

func TestFilteredPagesExamineABoundedNumberOfItemsAndOmitNone(t *testing.T) {
	var index btree.Map[string, int]
	for number := range 2*maxExaminedCount + 1 {
		index.Load(fmt.Sprintf("%06d", number), number)
	}
	var numbers []uint64
	for page, isLast := (&apiv1.Page{}), false; !isLast; isLast = page.Token == "" {
		examinedCount := 0
		views, token, err := ListPage(&index, page, "", func(number int) *apiv1.Disk {
			if examinedCount++; number == maxExaminedCount || number == 2*maxExaminedCount {
				return &apiv1.Disk{Id: uint64(number)}
			}
			return nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, examinedCount, maxExaminedCount)
		for _, view := range views {
			numbers = append(numbers, view.Id)
		}
		page.Token = token
	}
	require.Equal(t, []uint64{maxExaminedCount, 2 * maxExaminedCount}, numbers)
}
