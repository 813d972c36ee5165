package agent

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/migration"
	"drainless/internal/vmm/qemu"
)

// An instance's descriptors in the agent are at most these sums.
const (
	descriptorsPerInstance = 16
	descriptorsPerDisk     = 12
	descriptorsPerQueue    = 2
	descriptorsPerNIC      = 3
	// descriptorsPerOutgoingMigration covers its connection, its stream and the VMM's files that it reads.
	descriptorsPerOutgoingMigration = 12
	// spareDescriptorCount stays free for the VMs that the host already has: their
	// store links and device restarts.
	spareDescriptorCount = 64
)

// descriptorBudget refuses an instance that would bring the agent near its limit.
// A front end sends its queues' descriptors when it starts them, which on a
// destination is after the commit, so they are reserved until the disks are held.
// A guest can start a queue at any later time, so its kick descriptor stays reserved.
// So do those of an outgoing migration, because a drain can move all instances at once.
type descriptorBudget struct {
	// admissionMutex orders the slow counts, which must not delay releaseReservation.
	admissionMutex sync.Mutex
	// reservations maps an instance's directory to its descriptorReservation.
	reservations sync.Map
	// adoptedCount instances are admitted without their migrations' descriptors. An earlier
	// release reserved none, and each of the VMs that it admitted must be able to boot again.
	adoptedCount atomic.Int64
}

// descriptorReservation has totalCount descriptors, which is launchCount at first and kickCount later.
type descriptorReservation struct{ totalCount, launchCount, kickCount, migrationCount int }

func newReservation(spec *apiv1.VmSpec) descriptorReservation {
	queueCount := countQueues(spec)
	launchCount := descriptorsPerInstance + descriptorsPerNIC*len(spec.GetNics()) + descriptorsPerDisk*len(spec.ListStoreDisks()) + descriptorsPerQueue*queueCount +
		migration.GetChannelCount(spec.GetMemoryBytes())
	return descriptorReservation{totalCount: launchCount, launchCount: launchCount, kickCount: queueCount, migrationCount: countMigrationDescriptors(spec)}
}

func countQueues(spec *apiv1.VmSpec) (count int) {
	for _, disk := range spec.GetDisks() {
		count += int(disk.QueueCount)
	}
	return count
}

func countMigrationDescriptors(spec *apiv1.VmSpec) int {
	return descriptorsPerOutgoingMigration + migration.GetChannelCount(spec.GetMemoryBytes()) + qemu.CountMultifdDescriptors(spec) +
		len(spec.GetDisks()) + descriptorsPerNIC*len(spec.GetNics())
}

func (b *descriptorBudget) addReservation(directory string, spec *apiv1.VmSpec) error {
	reservation := newReservation(spec)
	b.admissionMutex.Lock()
	defer b.admissionMutex.Unlock()
	if err := b.checkAvailable(reservation.launchCount); err != nil {
		return err
	}
	b.reservations.Store(directory, reservation)
	return nil
}

// updateReservation follows a change of a running instance's disks. It can fail only if spec needs more descriptors.
func (b *descriptorBudget) updateReservation(directory string, spec *apiv1.VmSpec) error {
	updated := newReservation(spec)
	b.admissionMutex.Lock()
	defer b.admissionMutex.Unlock()
	for {
		value, exists := b.reservations.Load(directory)
		if !exists {
			return nil
		}
		previous := value.(descriptorReservation)
		addedCount := updated.launchCount - previous.launchCount
		if addedCount > 0 {
			if err := b.checkAvailable(addedCount); err != nil {
				return err
			}
		}
		if updated.totalCount = max(previous.totalCount+addedCount, updated.kickCount); b.reservations.CompareAndSwap(directory, value, updated) {
			return nil
		}
	}
}

// checkAvailable needs admissionMutex.
func (b *descriptorBudget) checkAvailable(neededCount int) error {
	var usedCount, migrationCount, instanceCount int
	for _, value := range b.reservations.Range {
		reservation := value.(descriptorReservation)
		usedCount += reservation.totalCount
		migrationCount += reservation.migrationCount
		instanceCount++
	}
	if int64(instanceCount) >= b.adoptedCount.Load() {
		usedCount += migrationCount
	}
	var limit unix.Rlimit
	entries, err := os.ReadDir("/proc/self/fd")
	if err := errors.Join(err, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); err != nil {
		return fmt.Errorf("count the agent's file descriptors: %w", err)
	}
	if usedCount += len(entries); uint64(usedCount+neededCount+spareDescriptorCount) > limit.Cur {
		return fmt.Errorf("%w: the VM needs %d file descriptors, and the agent uses %d of its limit of %d and keeps %d spare",
			unix.EMFILE, neededCount, usedCount, limit.Cur, spareDescriptorCount)
	}
	return nil
}

// addAdoptedReservation reserves the retained descriptors of an instance that an earlier agent has admitted.
func (b *descriptorBudget) addAdoptedReservation(directory string, spec *apiv1.VmSpec) {
	reservation := newReservation(spec)
	reservation.totalCount = reservation.kickCount
	if _, exists := b.reservations.LoadOrStore(directory, reservation); !exists {
		b.adoptedCount.Add(1)
	}
}

// shrinkReservation keeps only the retained descriptors, whether or not they are open.
func (b *descriptorBudget) shrinkReservation(directory string) {
	if value, exists := b.reservations.Load(directory); exists {
		reservation := value.(descriptorReservation)
		reservation.totalCount = reservation.kickCount
		b.reservations.CompareAndSwap(directory, value, reservation)
	}
}

func (b *descriptorBudget) releaseReservation(directory string) { b.reservations.Delete(directory) }
