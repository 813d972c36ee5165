// Package catalog finds the files of a history and links the incarnations of
// each VM into lineages.
package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"drainless/internal/testing/history"
)

// ErrNoFiles reports a directory without any history file.
var ErrNoFiles = errors.New("no history files")

// Catalog is the content of a history directory and its subdirectories.
type Catalog struct {
	// VMs are sorted by name.
	VMs          []*VM
	ReplicaPaths []string
	// Damage has an error for each unreadable or missing guest file found so far.
	// Load reads only the start of each file.
	Damage []error
}

// VM is the incarnations of one VM that ran.
type VM struct {
	ID   uint64
	Name string
	// Boots are sorted by grant number.
	Boots []Boot
	// Forks are incarnations that no boot includes, because another incarnation
	// has the same grant or continues from the same parent.
	Forks []*Incarnation
	// IsIncomplete is true if the file of a parent is missing or unreadable.
	IsIncomplete bool
}

// Boot is a lineage: the incarnation that booted, then each migration's
// destination.
type Boot []*Incarnation

// Incarnation is one copy of a VM on one host, described by its header and its
// first resume record.
type Incarnation struct {
	history.GuestHeader
	Path string
	// ParentGrantNumber is zero for a boot.
	ParentGrantNumber uint32
	StartStep         uint64
	StartTime         time.Duration
}

// ListFiles returns the sorted paths of the history files under directory. It
// returns ErrNoFiles if there are none.
func ListFiles(directory string) (guestPaths, replicaPaths []string, err error) {
	// The trailing separator makes WalkDir follow a directory that is a symbolic link.
	err = filepath.WalkDir(filepath.Clean(directory)+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir():
		case history.IsGuestFile(path):
			guestPaths = append(guestPaths, path)
		case history.IsReplicaFile(path):
			replicaPaths = append(replicaPaths, path)
		}
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("list history directory: %w", err)
	}
	if len(guestPaths)+len(replicaPaths) == 0 {
		return nil, nil, fmt.Errorf("directory %q contains %w", directory, ErrNoFiles)
	}
	return guestPaths, replicaPaths, nil
}

// Load builds the catalog of directory.
func Load(directory string) (*Catalog, error) {
	guestPaths, replicaPaths, err := ListFiles(directory)
	if err != nil {
		return nil, err
	}
	incarnations := make([]*Incarnation, len(guestPaths))
	errs := make([]error, len(guestPaths))
	RunParallel(len(guestPaths), func(_, index int) {
		incarnations[index], errs[index] = readIncarnation(guestPaths[index])
	})
	catalog := &Catalog{ReplicaPaths: replicaPaths}
	byVM := map[uint64][]*Incarnation{}
	for index, incarnation := range incarnations {
		if errs[index] != nil {
			catalog.Damage = append(catalog.Damage, errs[index])
		} else if incarnation != nil {
			byVM[incarnation.VMID] = append(byVM[incarnation.VMID], incarnation)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byVM)) {
		catalog.addVM(byVM[id])
	}
	slices.SortStableFunc(catalog.VMs, func(left, right *VM) int { return cmp.Compare(left.Name, right.Name) })
	return catalog, nil
}

// readIncarnation returns nil for a copy that never ran.
func readIncarnation(path string) (incarnation *Incarnation, err error) {
	err = ReadGuestFile(path, func(header *history.GuestHeader, record *history.GuestRecord) error {
		if record.Kind != history.KindResume {
			return fmt.Errorf("the first record has kind %d, expected a resume record", record.Kind)
		}
		incarnation = &Incarnation{GuestHeader: *header, Path: path, ParentGrantNumber: record.PreviousGrantNumber,
			StartStep: record.Step, StartTime: record.Time}
		return ErrStop
	})
	return incarnation, err
}

func (c *Catalog) addVM(incarnations []*Incarnation) {
	slices.SortStableFunc(incarnations, func(left, right *Incarnation) int {
		return cmp.Or(cmp.Compare(left.GrantNumber, right.GrantNumber), cmp.Compare(left.StartTime, right.StartTime))
	})
	vm := &VM{ID: incarnations[0].VMID, Name: incarnations[0].VMName}
	c.VMs = append(c.VMs, vm)
	// bootIndexes maps the grant of each boot's last incarnation to the boot.
	bootIndexes := map[uint32]int{}
	isGrantSeen := map[uint32]bool{}
	for _, incarnation := range incarnations {
		bootIndex, isParentLast := bootIndexes[incarnation.ParentGrantNumber]
		switch {
		case isGrantSeen[incarnation.GrantNumber]:
			vm.Forks = append(vm.Forks, incarnation)
		case incarnation.ParentGrantNumber == 0:
			bootIndexes[incarnation.GrantNumber] = len(vm.Boots)
			vm.Boots = append(vm.Boots, Boot{incarnation})
		case isParentLast:
			delete(bootIndexes, incarnation.ParentGrantNumber)
			bootIndexes[incarnation.GrantNumber] = bootIndex
			vm.Boots[bootIndex] = append(vm.Boots[bootIndex], incarnation)
		case isGrantSeen[incarnation.ParentGrantNumber]:
			vm.Forks = append(vm.Forks, incarnation)
		case !vm.IsIncomplete:
			vm.IsIncomplete = true
			c.Damage = append(c.Damage, fmt.Errorf("%s: the file of its parent, grant %d of VM %q, is missing or unreadable",
				incarnation.Path, incarnation.ParentGrantNumber, vm.Name))
		}
		isGrantSeen[incarnation.GrantNumber] = true
	}
}
