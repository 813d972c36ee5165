//go:build testhooks

package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

type registerInput struct {
	isWrite bool
	value   uint64
}

var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(registerInput)
		return operation.isWrite || operation.value == state, operation.value
	},
}

// drawHistory returns overlapping operations with distinct times. A write's
// value is its start time, and a read returns one of the last few writes.
func drawHistory(random *rand.Rand) []porcupine.Operation {
	const operationCount = 10
	var operations []porcupine.Operation
	values := []uint64{0}
	for index := range int64(operationCount) {
		start := 2 * operationCount * (index + 1)
		input := registerInput{isWrite: random.IntN(2) == 0, value: values[max(0, len(values)-1-random.IntN(3))]}
		if input.isWrite {
			input.value = uint64(start)
			values = append(values, input.value)
		}
		operations = append(operations, porcupine.Operation{Input: input, Call: start, Return: start + 2*operationCount*random.Int64N(5) + index + 1})
	}
	return operations
}

// checkHistory feeds a register in the order of time, as the oracle does.
func checkHistory(operations []porcupine.Operation) bool {
	type event struct {
		time      int64
		operation porcupine.Operation
	}
	var events []event
	for _, operation := range operations {
		events = append(events, event{operation.Call, operation}, event{operation.Return, operation})
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	checked := newRegister()
	var readStartTimes []uint64
	for _, next := range events {
		input, start, now := next.operation.Input.(registerInput), uint64(next.operation.Call), uint64(next.time)
		switch {
		case input.isWrite && now == start:
			checked.dropOverwritten(slices.Min(append(readStartTimes, now)))
			checked.beginWrite(start, input.value, start)
		case input.isWrite:
			checked.endWrite(start, now, true)
		case now == start:
			readStartTimes = append(readStartTimes, start)
		case !checked.checkRead(input.value, start, now):
			return false
		default:
			readStartTimes = slices.DeleteFunc(readStartTimes, func(time uint64) bool { return time == start })
		}
	}
	return true
}

func TestRegisterAgreesWithAnExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdictCounts := map[bool]int{}
	for range 5000 {
		operations := drawHistory(random)
		isLinearizable := porcupine.CheckOperations(registerModel, operations)
		require.Equal(t, isLinearizable, checkHistory(operations), "%+v", operations)
		verdictCounts[isLinearizable]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 500)
}

func TestAbandonedWriteIsDecidedOnce(t *testing.T) {
	for _, values := range [][2]uint64{{0, 0}, {1, 1}, {0, 1}, {1, 0}} {
		checked := newRegister()
		checked.beginWrite(1, 1, 1)
		checked.endWrite(1, 2, false)
		require.True(t, checked.checkRead(values[0], 3, 4))
		require.Equal(t, values[0] == values[1], checked.checkRead(values[1], 5, 6), "reads %v", values)
	}
}
