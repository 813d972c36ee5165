package check

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
	"drainless/internal/testing/history/historytest"
)

var seedCount = flag.Uint64("seeds", 5000, "number of histories to compare with porcupine")

// registerOperation is an operation on one block. An optional write is one of
// a lost boot, which took effect before the boot ended or never.
type registerOperation struct {
	isWrite    bool
	isOptional bool
	value      history.RequestID
}

var registerModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{history.RequestID(0)} },
	Step: func(state, input, _ any) []any {
		switch operation := input.(registerOperation); {
		case operation.isOptional:
			return []any{state, operation.value}
		case operation.isWrite || operation.value == state:
			return []any{operation.value}
		}
		return nil
	},
}).ToModel()

// simulatedRequest takes effect on each block at a random time while it is pending.
type simulatedRequest struct {
	submission  history.Submission
	submittedAt int64
	values      []history.RequestID
}

const simulatedBlockCount = 2

// simulation feeds one random history to the checker and collects it for porcupine.
type simulation struct {
	random  *rand.Rand
	checker *bootChecker
	time    int64
	pending []*simulatedRequest
	// versions has every value of each block, the current one last.
	versions   [simulatedBlockCount][]history.RequestID
	operations [simulatedBlockCount][]porcupine.Operation
	lastID     history.RequestID
}

func (s *simulation) addOperation(request *simulatedRequest, index int, operation registerOperation) {
	block := request.submission.FirstBlock + uint64(index)
	s.operations[block] = append(s.operations[block], porcupine.Operation{Input: operation, Call: request.submittedAt, Return: s.time})
}

func (s *simulation) submitRequest(t *testing.T) {
	s.lastID++
	firstBlock := s.random.Uint64N(simulatedBlockCount)
	request := &simulatedRequest{submittedAt: s.time, submission: history.Submission{ID: s.lastID, Operation: read + history.Operation(s.random.IntN(2)),
		FirstBlock: firstBlock, BlockCount: 1 + s.random.Uint32N(simulatedBlockCount-uint32(firstBlock))}}
	s.pending = append(s.pending, request)
	require.NoError(t, s.checker.applySubmission(&request.submission))
}

// advanceRequest applies a request to its next block or, after the last, completes it.
func (s *simulation) advanceRequest(t *testing.T, pendingIndex int, errorRate float64) {
	request := s.pending[pendingIndex]
	isWrite := request.submission.Operation == write
	if len(request.values) < int(request.submission.BlockCount) {
		versions := &s.versions[int(request.submission.FirstBlock)+len(request.values)]
		if isWrite {
			*versions = append(*versions, request.submission.ID)
		}
		value := (*versions)[len(*versions)-1]
		if !isWrite && s.random.Float64() < errorRate {
			value = (*versions)[max(0, len(*versions)-2-s.random.IntN(3))]
			if s.random.IntN(4) == 0 {
				value = history.RequestID(s.random.Uint64N(uint64(s.lastID) + 2))
			}
		}
		request.values = append(request.values, value)
		return
	}
	completion := history.Completion{ID: request.submission.ID}
	for index, value := range request.values {
		s.addOperation(request, index, registerOperation{isWrite: isWrite, value: value})
		if !isWrite && value == 0 {
			completion.Stamps = append(completion.Stamps, history.Stamp{Kind: history.StampZero})
		} else if !isWrite {
			completion.Stamps = append(completion.Stamps, history.Stamp{WriteID: value})
		}
	}
	s.pending = slices.Delete(s.pending, pendingIndex, pendingIndex+1)
	require.NoError(t, s.checker.applyCompletion(&completion))
}

func (s *simulation) endBoot() {
	for _, request := range s.pending {
		for index := range int(request.submission.BlockCount) {
			if request.submission.Operation == write {
				s.addOperation(request, index, registerOperation{isOptional: true, value: request.submission.ID})
			}
		}
	}
	s.pending = nil
	s.checker.endBoot(false)
}

func TestVerdictMatchesPorcupine(t *testing.T) {
	var invalidCount uint64
	for seed := range *seedCount {
		s := &simulation{random: rand.New(rand.NewPCG(seed, 1)), versions: [simulatedBlockCount][]history.RequestID{{0}, {0}}}
		checker := &guestChecker{report: newReport(), disks: map[uint64]*disk{}}
		maxPendingCount, errorRate := 2+s.random.IntN(6), math.Pow(s.random.Float64(), 2)
		for range 1 + s.random.IntN(3) {
			s.checker = checker.beginBoot(&catalog.Incarnation{GuestHeader: historytest.NewHeader(1)})
			for range s.random.IntN(70) {
				s.time++
				if index := s.random.IntN(maxPendingCount); index < len(s.pending) {
					s.advanceRequest(t, index, errorRate)
				} else {
					s.submitRequest(t)
				}
			}
			s.time++
			s.endBoot()
		}
		isLinearizable := porcupine.CheckOperations(registerModel, s.operations[0]) && porcupine.CheckOperations(registerModel, s.operations[1])
		require.Equal(t, isLinearizable, checker.report.Violations[StaleRead] == 0, "seed %d: %v", seed, checker.report.Examples)
		if !isLinearizable {
			invalidCount++
		}
	}
	require.InDelta(t, 0.5, float64(invalidCount)/float64(*seedCount), 0.3, "both verdicts must be common")
}

func TestRegisterForgetsReplacedValues(t *testing.T) {
	var state register
	state.initialize()
	state.beginRead(1)
	for index := position(1); index <= 100_000; index++ {
		state.commitValue(history.RequestID(index), 2*index, 2*index+1)
	}
	require.True(t, state.observeValue(0, 1))
	state.endRead(1)
	require.Len(t, state.values, 1)
}
