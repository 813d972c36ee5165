package vmm

// Prioritizable is an Instance whose process can take real-time priority for a
// pause. That suits only a VMM whose threads do bounded work per wake-up.
type Prioritizable interface {
	// RaisePriority raises the process, if the agent is permitted to, until lower is called.
	RaisePriority() (lower func())
}
