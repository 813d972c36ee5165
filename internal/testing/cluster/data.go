package cluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

func (n *Node) getSnapshotDirectory() string { return n.DataDirectory + ".snapshot" }

// changeData runs change while no operation can start or end the node.
func (n *Node) changeData(change func() error) error {
	if n.DataDirectory == "" {
		return fmt.Errorf("%s has no data directory", n.Name)
	}
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	return change()
}

// WipeData kills the node and empties its data directory. The node stays down until Start.
func (n *Node) WipeData() error {
	return n.changeData(func() error {
		n.terminate(0)
		return os.RemoveAll(n.DataDirectory)
	})
}

// SnapshotData copies the node's data directory for RollBackData, replacing an
// earlier copy. A running node is suspended meanwhile, so the copy is what a
// crash would have left.
func (n *Node) SnapshotData() error {
	return n.changeData(func() (err error) {
		snapshotDirectory := n.getSnapshotDirectory()
		if err := os.RemoveAll(snapshotDirectory); err != nil {
			return err
		}
		n.mutex.Lock()
		current, isSuspended := n.process, n.isSuspended
		n.mutex.Unlock()
		if current != nil && !isSuspended {
			if err := current.suspend(); err != nil {
				return fmt.Errorf("suspend %s: %w", n.Name, err)
			}
			defer func() { err = errors.Join(err, current.command.Process.Signal(syscall.SIGCONT)) }()
		}
		return copyDirectory(snapshotDirectory, n.DataDirectory)
	})
}

// RollBackData kills the node and replaces its data directory with the last
// copy that SnapshotData made. The node stays down until Start.
func (n *Node) RollBackData() error {
	return n.changeData(func() error {
		if _, err := os.Stat(n.getSnapshotDirectory()); err != nil {
			return fmt.Errorf("%s has no snapshot: %w", n.Name, err)
		}
		n.terminate(0)
		if err := os.RemoveAll(n.DataDirectory); err != nil {
			return err
		}
		return copyDirectory(n.DataDirectory, n.getSnapshotDirectory())
	})
}

func copyDirectory(destination, source string) error {
	if err := os.Mkdir(destination, 0o700); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
