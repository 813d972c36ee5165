// Package lifecycle decides what happens next to a VM.
package lifecycle

// WaitReason is why a VM's operation cannot proceed now.
type WaitReason uint8

// The values of WaitReason.
const (
	NotWaiting WaitReason = iota
	// WaitForPlacement means that no host can take the VM, or that too few have reported.
	WaitForPlacement
	// WaitForLimit means a disruption budget, or a destination's maximum of incoming migrations.
	WaitForLimit
	// WaitForGrants means that a copy which the leader does not know may use a disk.
	WaitForGrants
	// WaitForHost means that a host which might run the VM has not answered.
	WaitForHost
	// WaitForDisks means that a disk is not created or imported yet.
	WaitForDisks
	// WaitForNotice means that a wave's notice of the move has not ended.
	WaitForNotice
)

// Wait is the result of one reconciliation. Only views read Message.
type Wait struct {
	Reason  WaitReason
	Message string
}

// NewWait returns a Wait for reason.
func NewWait(reason WaitReason, message string) Wait { return Wait{Reason: reason, Message: message} }
