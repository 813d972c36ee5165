package cluster

import (
	"context"
	"fmt"
	"slices"
)

// Replace starts an agent that takes over from the running one, with further flags, as a reload does.
// It returns once either has exited, and an error unless that was the running one after the commit point.
func (n *Node) Replace(ctx context.Context, flags ...string) error {
	previous, successor, err := n.startSuccessor(flags)
	if err != nil {
		return err
	}
	select {
	case <-previous.ctx.Done():
	case <-successor.ctx.Done():
	case <-ctx.Done():
		return fmt.Errorf("replace the agent of %s: %w", n.Name, ctx.Err())
	}
	if previous.ctx.Err() != nil && previous.command.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("the agent of %s was not replaced; %s ends with:\n%s", n.Name, n.LogPath, ReadLogTail(n.LogPath))
}

func (n *Node) startSuccessor(flags []string) (previous, successor *process, err error) {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil || n.successor != nil {
		return nil, nil, fmt.Errorf("%s is down, or is already being replaced", n.Name)
	}
	if n.successor, err = n.startDaemon(slices.Concat([]string{"--replace"}, flags)...); err != nil {
		return nil, nil, err
	}
	go n.supervise(n.successor)
	return n.process, n.successor, nil
}

// GetSuccessorPID returns the process id of the new agent during a Replace, or 0.
func (n *Node) GetSuccessorPID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.successor == nil {
		return 0
	}
	return n.successor.command.Process.Pid
}

// removeProcess reports whether the node is down after the exit of ended. The caller holds mutex.
func (n *Node) removeProcess(ended *process) (isDown bool) {
	if n.process == ended {
		n.process = n.successor
	}
	n.successor = nil
	return n.process == nil
}

// ResetCrashCount forgets the crashes so far, which a test has caused.
func (n *Node) ResetCrashCount() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.crashCount, n.rapidCrashCount = 0, 0
}
