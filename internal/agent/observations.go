package agent

import (
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/lifecycle"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// observations are the parts of a VM's report that no decision of its Machine depends on.
type observations struct {
	// uefiVariables are the latest of the instance with uefiGrantNumber.
	uefiVariables   []byte
	uefiGrantNumber uint32
	diskImpact      *apiv1.DiskImpact
	exitingVMMCount int
	// qemuMachine is that of the instance with machineGrantNumber.
	qemuMachine        []byte
	machineGrantNumber uint32
	// These are those of the instance with networkGrantNumber.
	networkFault          string
	isNetworkCheckPending bool
	networkGrantNumber    uint32
}

func (o *observations) addToReport(report *nodepb.CopyReport) {
	report.DiskImpact, report.HasExitingVmm = o.diskImpact, o.exitingVMMCount > 0
	if report.GrantNumber == o.machineGrantNumber && report.State != nodepb.CopyState_COPY_STATE_UNSPECIFIED {
		report.QemuMachine = o.qemuMachine
	}
	if report.GrantNumber == o.networkGrantNumber && report.State == nodepb.CopyState_COPY_STATE_RUNNING {
		report.NetworkFault, report.IsNetworkCheckPending = o.networkFault, o.isNetworkCheckPending
	}
	if report.GrantNumber == o.uefiGrantNumber && (report.State == nodepb.CopyState_COPY_STATE_RUNNING || report.HasEndedHere) {
		report.UefiVariables = o.uefiVariables
	}
}

func (v *vm) addDisksToReport(report *nodepb.CopyReport) {
	if current, exists := v.host.Machine.GetCopy().(*lifecycle.Instance); exists {
		report.BridgeDiskIds, report.HasDiskSettings = current.ListBridgeDiskIDs(), current.HasDiskSettings()
	}
}

// addUnwatchedNICsToReport covers the time from an agent's start to its adoption of the VMM.
func (v *vm) addUnwatchedNICsToReport(report *nodepb.CopyReport) {
	current, exists := v.host.Machine.GetCopy().(*lifecycle.Instance)
	if exists && current.HasNICs() && report.State == nodepb.CopyState_COPY_STATE_RUNNING && report.GrantNumber > v.observations.networkGrantNumber {
		report.IsNetworkCheckPending = true
	}
}

// reportObservations leaves them to the Machine's next report unless the VM runs here.
func (v *vm) reportObservations() {
	if report := v.host.Machine.GetReport(); report.State == nodepb.CopyState_COPY_STATE_RUNNING {
		v.ReportCopy(report)
	}
}

func (v *vm) addObservationsToHello(hello *nodepb.HostHello) {
	if count := len(hello.Copies); count > 0 && hello.Copies[count-1].VmId == v.id {
		v.observations.addToReport(hello.Copies[count-1])
		v.addDisksToReport(hello.Copies[count-1])
		v.addUnwatchedNICsToReport(hello.Copies[count-1])
		v.addEndStateToReport(hello.Copies[count-1])
	} else if v.observations.exitingVMMCount > 0 {
		hello.Copies = append(hello.Copies, v.host.Machine.GetReport())
		v.observations.addToReport(hello.Copies[count])
	}
}

func (v *vm) countExitingVMM(delta int) {
	if v.observations.exitingVMMCount += delta; v.observations.exitingVMMCount == 0 {
		// v may have been discarded and replaced meanwhile.
		go v.agent.getVM(v.id).Update((*handoff.Machine).RepeatAbsenceReport)
	}
}

func (v *vm) recordUEFIVariables(grantNumber uint32, compressed []byte) {
	if len(compressed) > apiv1.MaxUEFIVariablesBytes {
		v.host.Logger.Error("the UEFI variables are too large to save, so a cold start gets the last ones that fitted",
			"compressed_bytes", len(compressed), "limit_bytes", apiv1.MaxUEFIVariablesBytes)
	} else if grantNumber >= v.observations.uefiGrantNumber {
		v.observations.uefiVariables, v.observations.uefiGrantNumber = compressed, grantNumber
		v.reportObservations()
	}
}

func (v *vm) recordDiskImpact(impact *apiv1.DiskImpact) {
	v.observations.diskImpact = impact
	v.reportObservations()
}

func (v *vm) recordQEMUMachine(grantNumber uint32, machine *apiv1.QemuMachine) {
	if grantNumber >= v.observations.machineGrantNumber {
		encoded, _ := proto.Marshal(machine) // Its strings are valid UTF-8.
		v.observations.qemuMachine, v.observations.machineGrantNumber = encoded, grantNumber
		v.reportObservations()
	}
}
