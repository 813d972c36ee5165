package agent

import (
	"errors"
	"io/fs"
	"os"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

// endStateSuffix follows the name of the record beside which the store states, saved image and UEFI variables
// of an ended copy are kept, as a CopyReport, until the controller has acknowledged them.
const endStateSuffix = ".end"

func (v *vm) getEndStatePath() string { return v.records.path + endStateSuffix }

// saveEndState precedes the removal of the copy's directory. An earlier agent may have saved it and removed that already.
func (v *vm) saveEndState(storeStates, savedDiskStates [][]byte) {
	grantNumber := v.records.record.GetGrantNumber()
	if v.endState.GetGrantNumber() != grantNumber {
		v.endState = &nodepb.CopyReport{GrantNumber: grantNumber}
	}
	if len(v.endState.StoreStates) == 0 {
		v.endState.StoreStates = storeStates
	}
	if v.endState.SavedImage == nil {
		var err error
		if v.endState.SavedImage, err = v.agent.libvirt.driver.RecordEnd(v.agent.runtime.getCopyPath(v.id, grantNumber), v.id, grantNumber, savedDiskStates); err != nil {
			v.host.Logger.Error("could not store the state of the domain's saved image, so a restore may be refused", "error", err)
		}
	}
	if v.observations.uefiGrantNumber == grantNumber && len(v.observations.uefiVariables) > 0 {
		v.endState.UefiVariables, v.observations.uefiVariables = v.observations.uefiVariables, nil
	}
	if err := saveMessage(v.getEndStatePath(), v.endState); err != nil {
		v.host.Logger.Error("the final state of the VM is only in memory until the controller has it", "error", err)
	}
}

func (v *vm) loadEndState() {
	contents, err := os.ReadFile(v.getEndStatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	v.endState = &nodepb.CopyReport{}
	if err = errors.Join(err, proto.Unmarshal(contents, v.endState)); err != nil {
		v.host.Logger.Error("could not read the final state of the VM", "error", err)
	}
}

func (v *vm) addEndStateToReport(report *nodepb.CopyReport) {
	if report.HasEndedHere && v.endState.GetGrantNumber() == report.GrantNumber && v.endState != nil {
		report.StoreStates, report.UefiVariables, report.SavedImage = v.endState.StoreStates, v.endState.UefiVariables, v.endState.SavedImage
	}
}

// acknowledgeEndState takes the attempt id of an AcknowledgeResult, which for an ended copy is that of its creation.
func (v *vm) acknowledgeEndState(attemptID uint64) {
	if record := v.records.record; v.endState != nil && record.GetHasEndedHere() && record.AttemptId == attemptID {
		v.removeEndState()
	}
}

func (v *vm) removeEndState() {
	v.endState = nil
	if err := os.RemoveAll(v.getEndStatePath()); err != nil {
		v.host.Logger.Warn("could not remove the final state of the VM", "error", err)
	}
}
