package agent

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/volume"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/virtio/vhostuser"
)

const assignmentFileName = "assignment"

// instanceDirectory implements lifecycle.Directory in the runtime directory.
type instanceDirectory struct {
	*volume.Directory
	path        string
	descriptors *descriptorBudget
}

func (a *agent) newDirectory(vmID uint64, grantNumber uint32, logger *slog.Logger) *instanceDirectory {
	path := a.runtime.getCopyPath(vmID, grantNumber)
	disks := volume.NewDirectory(path, a.storePool, logger)
	disks.TakeConnection = func(slot int) *vhostuser.InheritedConnection { return a.succession.takeConnection(path, slot) }
	directory := &instanceDirectory{Directory: disks, path: path, descriptors: &a.descriptors}
	disks.GetSocketPrefix = directory.getSocketPrefix
	return directory
}

func (d *instanceDirectory) GetPath() string { return d.path }

func (d *instanceDirectory) Create(assignment *nodepb.Assignment) error {
	if err := d.descriptors.addReservation(d.path, assignment.Spec); err != nil {
		return err
	}
	if err := os.Mkdir(d.path, 0o700); err != nil {
		return err
	}
	return d.SaveAssignment(assignment)
}

func (d *instanceDirectory) UpdateReservation(spec *apiv1.VmSpec) error {
	return d.descriptors.updateReservation(d.path, spec)
}

func (d *instanceDirectory) SaveAssignment(assignment *nodepb.Assignment) error {
	return saveMessage(filepath.Join(d.path, assignmentFileName), assignment)
}

func (d *instanceDirectory) LoadAssignment() (*nodepb.Assignment, error) {
	path := filepath.Join(d.path, assignmentFileName)
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	assignment := &nodepb.Assignment{}
	if err := proto.Unmarshal(contents, assignment); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if diskCount := len(assignment.GetSpec().ListStoreDisks()); diskCount == 0 || diskCount != len(assignment.Disks) {
		return nil, fmt.Errorf("%s has %d disks and %d grants", path, diskCount, len(assignment.Disks))
	}
	return assignment, nil
}

func (d *instanceDirectory) Remove() error {
	d.descriptors.releaseReservation(d.path)
	return os.RemoveAll(d.path)
}
