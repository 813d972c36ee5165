package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"drainless/internal/agent/replacement"
	"drainless/internal/agent/volume"
	"drainless/internal/handoff"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/vhostuser"
	"drainless/internal/vmm"
)

const (
	// preparationTimeout is below replacement.PreparationTimeout, so that the successor can name the cause.
	preparationTimeout = 10 * time.Second
	// maxPreparationCount keeps the probes of the new store links from delaying the guests' requests.
	maxPreparationCount = 2
	// keptDisksAdoptionDelay lets the replays complete before a VMM's main loop gets the commands of an adoption.
	keptDisksAdoptionDelay = 100 * time.Millisecond
	startupRetryInterval   = time.Second
)

// succession is what an agent has from the one that it has replaced. The zero value has nothing.
type succession struct {
	// predecessorExit is closed once the predecessor has exited. It is nil without one.
	predecessorExit chan struct{}
	// copies maps the base name of a copy's directory to its *inheritedCopy, until its VMM is adopted
	// or destroyed. The two agents may have different paths for the runtime directory.
	copies sync.Map
	// pendingConnections counts the connections that no back end has restored yet.
	pendingConnections sync.WaitGroup
	// verifiedTokens has the SHA-256 digest of each token that was verified during the preparation.
	verifiedTokens sync.Map
	isPreparing    atomic.Bool
}

// inheritedCopy has the connections of one copy's disks.
type inheritedCopy struct {
	// connections maps a slot to its *vhostuser.InheritedConnection, until a back end takes it.
	connections   sync.Map
	pending       sync.WaitGroup
	restoredCount atomic.Int64
}

// wrapVerifier keeps the verification of signatures out of the time in which the disks wait.
func (s *succession) wrapVerifier(verify vdisk.Verifier) vdisk.Verifier {
	return func(message, signature []byte) bool {
		digest := sha256.Sum256(slices.Concat(message, signature))
		if _, isKnown := s.verifiedTokens.Load(digest); isKnown {
			return true
		}
		isValid := verify(message, signature)
		if isValid && s.isPreparing.Load() {
			s.verifiedTokens.Store(digest, nil)
		}
		return isValid
	}
}

// RunWithPredecessor calls run, which calls Run with c. With IsReplacement, it first takes the running agent's listeners.
func (c *Config) RunWithPredecessor(ctx context.Context, run func(context.Context) error) (err error) {
	switch {
	case !c.IsReplacement:
		return run(ctx)
	case c.IsDetached && !replacement.IsDetached():
		return replacement.StartDetached(ctx)
	}
	c.reportServing = replacement.OpenServingReport()
	if c.predecessor, err = replacement.Connect(ctx, c.RuntimeDirectory, c.OnReplacementStep); err != nil {
		return fmt.Errorf("--replace: %w", err)
	}
	if err = run(ctx); err != nil {
		c.predecessor.Refuse(err)
	}
	return err
}

// takeOver returns once this agent has the runtime directory's lock and the predecessor's connections.
func (a *agent) takeOver(ctx context.Context, predecessor *replacement.Predecessor) error {
	if err := a.prepareSuccession(ctx, predecessor.Offer); err != nil {
		return err
	}
	runtime.GC() // The next cycle then comes after the time in which the disks wait.
	var endPriority func()
	var suspensionTime time.Time
	disks, lock, err := predecessor.TakeOver(func() { suspensionTime, endPriority = time.Now(), a.priority.BeginPause() })
	if err != nil {
		return err
	}
	s := &a.succession
	for _, disk := range disks {
		s.addConnection(disk, a)
	}
	s.predecessorExit = make(chan struct{})
	go func() {
		s.pendingConnections.Wait()
		endPriority()
		a.logger.Info("took over from the running agent", "disk_count", len(disks), "duration", time.Since(suspensionTime))
	}()
	go func() {
		predecessor.WaitForExit()
		close(s.predecessorExit)
	}()
	if err := a.runtime.inheritLock(lock); err != nil {
		a.logger.Warn("could not convert the runtime directory's lock", "error", err)
	}
	return nil
}

// runStartupStep runs a step that follows the commit point of any replacement. The guests
// then have no other agent, so it repeats a step that fails instead of ending this one.
func (a *agent) runStartupStep(ctx context.Context, step func() error) error {
	for {
		err := step()
		if err == nil || a.config.predecessor == nil {
			return err
		}
		a.logger.Error("a step of the agent's start has failed; retrying", "error", err)
		if clock.Sleep(ctx, startupRetryInterval) != nil {
			return err
		}
	}
}

// prepareSuccession opens the store links, and fails if this agent could do less than its predecessor.
func (a *agent) prepareSuccession(ctx context.Context, offer replacement.Offer) error {
	if offer.RecordFormatVersion > handoff.RecordFormatVersion {
		return fmt.Errorf("the VMs' records have format version %d, expected at most %d", offer.RecordFormatVersion, handoff.RecordFormatVersion)
	}
	if len(offer.GrantPublicKey) > 0 && !bytes.Equal(offer.GrantPublicKey, a.config.Credentials.GetGrantPublicKey()) {
		return errors.New("--pki-directory belongs to another cluster: its grant.pub differs from that of the running agent")
	}
	if err := a.config.Credentials.CheckOwnRevocation(); err != nil {
		return fmt.Errorf("--pki-directory: %w", err)
	}
	if err := a.runtime.checkAccess(); err != nil {
		return fmt.Errorf("--runtime-directory %s: %w", a.runtime.path, err)
	}
	a.succession.isPreparing.Store(true)
	defer a.succession.isPreparing.Store(false)
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPreparationCount)
	if offer.HasController {
		group.Go(func() error { return a.checkControllers(ctx) })
	}
	for _, path := range offer.ReachableCopies {
		group.Go(func() error { return a.prepareCopy(ctx, path) })
	}
	return group.Wait()
}

// checkControllers succeeds as soon as one address has a controller that accepts this agent's certificate.
func (a *agent) checkControllers(ctx context.Context) (err error) {
	results := make(chan error, len(a.config.ControllerAddresses))
	for _, address := range a.config.ControllerAddresses {
		go func() { results <- a.probeController(ctx, address) }()
	}
	for range a.config.ControllerAddresses {
		probeErr := <-results
		if probeErr == nil {
			return nil
		}
		err = errors.Join(err, probeErr)
	}
	return fmt.Errorf("none of --controllers accepts a call with --pki-directory: %w", err)
}

// probeController makes a call without effect, because a client's TLS 1.3 handshake ends before the server checks its certificate.
func (a *agent) probeController(ctx context.Context, address string) error {
	connection, err := a.config.Transport.NewClient([]string{address}, pki.RoleController)
	if err != nil {
		return err
	}
	defer connection.Close()
	request := &nodepb.ExchangeRevocationsRequest{Digest: a.config.Credentials.GetRevocations().GetDigest()}
	_, err = nodepb.NewRevocationServiceClient(connection).ExchangeRevocations(ctx, request)
	return err
}

func (a *agent) prepareCopy(ctx context.Context, path string) error {
	assignment, err := (&instanceDirectory{path: path}).LoadAssignment()
	if err != nil {
		return nil //nolint:nilerr // The copy has ended since the offer, or its adoption reports the error.
	}
	for _, nic := range assignment.Spec.Nics {
		if _, exists := a.config.Networks[nic.Network]; !exists {
			return fmt.Errorf("--network lacks %s, which VM %s uses", nic.Network, assignment.Spec.Name)
		}
	}
	verifier := a.succession.wrapVerifier(a.config.Credentials.GrantVerifier())
	for index, disk := range assignment.Disks {
		if _, err = vdisk.VerifyToken[vdisk.Grant](verifier, disk.Grant); err == nil {
			err = volume.ProbeSegments(ctx, a.storePool, disk.Segments)
		}
		if err != nil {
			return fmt.Errorf("disk %s of VM %s: %w", assignment.Spec.ListStoreDisks()[index].Name, assignment.Spec.Name, err)
		}
	}
	return nil
}

func (s *succession) addConnection(disk replacement.Disk, a *agent) {
	value, _ := s.copies.LoadOrStore(filepath.Base(disk.CopyPath), &inheritedCopy{})
	inherited := value.(*inheritedCopy)
	s.pendingConnections.Add(1)
	inherited.pending.Add(1)
	inherited.connections.Store(disk.Slot, &vhostuser.InheritedConnection{State: disk.State, FDs: disk.FDs, OnRestored: func(err error) {
		if err == nil {
			inherited.restoredCount.Add(1)
		} else {
			a.logger.Warn("a disk's VMM must reconnect", "path", disk.CopyPath, "disk_index", disk.Slot, "error", err)
		}
		inherited.pending.Done()
		s.pendingConnections.Done()
	}})
}

// takeConnection implements volume.Directory.TakeConnection for the copy at path.
func (s *succession) takeConnection(path string, slot int) *vhostuser.InheritedConnection {
	if inherited, exists := s.copies.Load(filepath.Base(path)); exists {
		if connection, exists := inherited.(*inheritedCopy).connections.LoadAndDelete(slot); exists {
			return connection.(*vhostuser.InheritedConnection)
		}
	}
	return nil
}

// finishCopy closes the connections of a copy that no back end has taken, and returns the number of restored ones.
func (s *succession) finishCopy(path string) (restoredCount int) {
	value, exists := s.copies.Load(filepath.Base(path))
	if !exists {
		return 0
	}
	inherited := value.(*inheritedCopy)
	for slot := range inherited.connections.Range {
		if connection := s.takeConnection(path, slot.(int)); connection != nil {
			connection.Close()
			connection.OnRestored(errors.New("the disk is not served"))
		}
	}
	inherited.pending.Wait()
	s.copies.Delete(filepath.Base(path))
	return int(inherited.restoredCount.Load())
}

func (s *succession) waitForPredecessor() {
	if s.predecessorExit != nil {
		<-s.predecessorExit
	}
}

// successorDriver keeps the agent away from the VMMs while its predecessor can still reach them.
type successorDriver struct {
	vmm.Driver
	succession *succession
}

func (d successorDriver) Adopt(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	d.succession.waitForPredecessor()
	if config.HasKeptDisks = d.succession.finishCopy(config.Directory) == len(config.DiskSockets); config.HasKeptDisks {
		time.Sleep(keptDisksAdoptionDelay)
	}
	return d.Driver.Adopt(ctx, config)
}

func (d successorDriver) Destroy(directory string) error {
	d.succession.waitForPredecessor()
	d.succession.finishCopy(directory)
	return d.Driver.Destroy(directory)
}

// serveSuccessors lets a later process replace this agent.
func (a *agent) serveSuccessors(ctx context.Context) {
	listener, err := replacement.Listen(a.runtime.path)
	if err != nil {
		a.logger.Warn("this agent can only be restarted, not replaced", "error", err)
		return
	}
	go replacement.Server{Agent: a, Logger: a.logger, OnStep: a.config.OnReplacementStep}.Serve(ctx, listener)
}
