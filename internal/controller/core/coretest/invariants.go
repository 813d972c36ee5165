package coretest

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"drainless/internal/controller/record"
)

// recordsPerInput bounds the cost of the checks: a cluster with n times as many records is checked after every nth input.
const recordsPerInput = 16

// quiescenceDelay after the last write exceeds the intervals at which the core polls conditions that queue no object.
const quiescenceDelay = 1500 * time.Millisecond

// residentRecord is a record in the core's memory, and its encoding when it was loaded or last written.
type residentRecord struct {
	value   record.Record
	encoded []byte
}

// invariantState is the part of a Term that checks the core after its inputs.
type invariantState struct {
	residentRecords     map[string]residentRecord
	uncheckedInputCount int
	isResynchronizing   bool
	wasWarm             bool
	// idleTime is the time since the last write, and checkedIdleTime its value at the last check.
	idleTime, checkedIdleTime time.Duration
}

func (t *Term) observeRecord(value record.Record) {
	// Before the term has begun, value may be a loaded record of an earlier release.
	if contradiction := findContradiction(value); contradiction != "" && t.Term == t {
		t.T.Errorf("the core has written %s, in which %s", value.GetKey(), contradiction)
	}
	change := record.Encode(value)
	t.idleTime, t.checkedIdleTime = 0, 0
	if t.isResynchronizing {
		t.reportChangedFields("a second reconciliation has changed", nil, t.residentRecords[change.Key].encoded, value)
	}
	t.residentRecords[change.Key] = residentRecord{value: value, encoded: change.Value}
}

// checkWrittenRecords follows an input and Settle. Memory must then equal the written records.
func (t *Term) checkWrittenRecords() {
	if t.uncheckedInputCount++; t.uncheckedInputCount < len(t.residentRecords)/recordsPerInput {
		return
	}
	t.uncheckedInputCount = 0
	for _, resident := range t.residentRecords {
		t.reportChangedFields("no write has followed a change of", reportedFields, resident.encoded, resident.value)
	}
}

// checkQuiescence reconciles every object of an idle core, which must change no record. The interval doubles while it stays idle.
func (t *Term) checkQuiescence() {
	if t.wasWarm != t.Core.IsWarm() { // That changes the polled conditions without a write.
		t.wasWarm, t.idleTime, t.checkedIdleTime = t.Core.IsWarm(), 0, 0
	}
	if t.idleTime += TickInterval; t.idleTime < quiescenceDelay+2*t.checkedIdleTime {
		return
	}
	t.checkEmptiedHostCounts()
	// A polled condition can change without a write, and the VM's next poll is then its wake-up.
	t.Core.QueuePollingVMs()
	if t.Core.Settle(); t.idleTime == 0 {
		return
	}
	t.checkedIdleTime, t.isResynchronizing = t.idleTime, true
	t.Core.QueueAllObjects()
	t.Core.Settle()
	t.isResynchronizing = false
}

func (t *Term) reportChangedFields(problem string, exceptions map[string]string, previousEncoding []byte, current record.Record) {
	if bytes.Equal(previousEncoding, record.Encode(current).Value) {
		return
	}
	kind := string(current.ProtoReflect().Descriptor().Name())
	paths := []string{kind}
	if previousEncoding != nil {
		previous, err := record.Decode(current.GetKey(), previousEncoding)
		require.NoError(t.T, err)
		paths = listChangedFields(kind, previous.ProtoReflect(), current.ProtoReflect())
	}
	for _, path := range paths {
		if violation := problem + " " + path; !hasException(exceptions, path) && !t.violations[violation] {
			t.violations[violation] = true
			t.T.Errorf("%s in %s", violation, current.GetKey())
		}
	}
}

// hasException reports whether exceptions has path, or a message field that contains it.
func hasException(exceptions map[string]string, path string) bool {
	index := strings.LastIndexByte(path, '.')
	return exceptions[path] != "" || index >= 0 && hasException(exceptions, path[:index])
}

func listChangedFields(prefix string, previous, current protoreflect.Message) (paths []string) {
	fields := current.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if previous.Has(field) == current.Has(field) && previous.Get(field).Equal(current.Get(field)) {
			continue
		}
		path := fmt.Sprint(prefix, ".", field.Name())
		if field.Message() != nil && field.Cardinality() != protoreflect.Repeated && previous.Has(field) && current.Has(field) {
			paths = append(paths, listChangedFields(path, previous.Get(field).Message(), current.Get(field).Message())...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}
