// Package setup is the process that builds a VMM's sandbox and then executes the VMM.
//
// It runs in this package's init. Go first initializes all packages that sort before one of its
// imports, at each launch, so it imports little: path, for example, and not path/filepath.
// See journal/decisions/handoff-cpu-time.md.
package setup

import pathname "path"

// Policy applies to all VMMs of a host.
type Policy struct {
	// IsDisabled gives VMMs all the access of the agent's user. It is for hosts without
	// user namespaces, such as most containers, and only for trusted guests.
	IsDisabled bool
	// SharedPaths are readable, in addition to the system's programs and libraries.
	SharedPaths []string
	// HiddenDirectories are absent or empty even if they are below a shared path.
	HiddenDirectories []string
}

// Command describes one VMM. Its working directory is a small private tmpfs.
type Command struct {
	Policy
	// Arguments begins with the path of the executable.
	Arguments   []string
	Environment []string
	// PIDFile is an absolute path, for process.SignalRecorded. Its directory is readable, and the
	// sockets and FIFOs in it are usable.
	PIDFile string
	// NeedsInstallation shares the files that are installed with the executable.
	NeedsInstallation bool
	// WritablePaths are directories and devices. A missing one is left out.
	WritablePaths []string
	// DeniesSchedulerCalls keeps the VMM from giving itself real-time priority.
	DeniesSchedulerCalls bool
}

// Request is the setup process's input.
type Request struct {
	Command
	// StatusDescriptor is a pipe that receives StartedStatus, and then the text of any error.
	StatusDescriptor int
	// Descriptors are those that the VMM inherits.
	Descriptors []int
}

// The names and texts that the agent shares with the setup process.
const (
	ProcessName     = "drainless-sandbox"
	RequestVariable = "SANDBOX_REQUEST"
	StartedStatus   = "started\n"
	NamespaceAdvice = "confining a VMM needs unprivileged user namespaces and an uncovered /proc; for trusted guests, set --unconfined-vmms or DRAINLESS_HOST_UNCONFINED_VMMS=true"
)

// GetWorkingDirectory returns the mount point of the VMM's private tmpfs.
func (c *Command) GetWorkingDirectory() string { return pathname.Join(c.getDirectory(), "work") }

func (c *Command) getDirectory() string { return pathname.Dir(c.PIDFile) }
