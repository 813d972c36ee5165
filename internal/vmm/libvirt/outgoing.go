package libvirt

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/platform/clock"
	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/imageid"
)

const (
	// confirmationTimeout is how long libvirt gets to end the source of a finished migration. An earlier kill would make it report a failure.
	confirmationTimeout = 15 * time.Second
	// downtimeDivisor leaves the rest of the pause to the devices and to libvirt's own calls.
	downtimeDivisor = 8
	abortTimeout    = 5 * time.Second
	tapsTimeout     = time.Second
	// libvirt polls for the end of a source's process every 200 ms, and ends that migration's job afterwards.
	busyDomainTimeout, busyDomainInterval = 3 * time.Second, 50 * time.Millisecond
)

var errOtherSender = errors.New("the destination is receiving a domain that this host does not send")

// migrationJob is a call to libvirt in the background, such as a peer-to-peer migration.
type migrationJob struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// PrepareMigration implements vmm.TapOwner.
func (i *instance) PrepareMigration(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	i.driver.update(func() {
		i.isMigrating, i.stopCountAtAttempt, i.senderCheck = true, i.stopCount, nil
		i.saved.Gate.BeginMigration()
	})
	if err := i.checkRunning(ctx); err != nil {
		return err
	}
	if err := i.waitForDisks(ctx); err != nil {
		return err
	}
	i.refreshTaps(ctx)
	isStartedByLibvirt, firstStep := options.Command.Options.GetIsStartedByLibvirt(), stepDescribe
	if isStartedByLibvirt {
		firstStep = stepExpectHook
	}
	var report loadReport
	for isPermitted := false; !isPermitted; {
		var barrierTime time.Time
		var err error
		if report, err = i.sendStep(stream, firstStep); err == nil {
			barrierTime, isPermitted, err = stream.WaitForPausePermission(stepTimeout)
		}
		if err != nil {
			return err
		}
		time.Sleep(time.Until(barrierTime))
	}
	if !isStartedByLibvirt {
		if err := CheckURI(report.URI); err != nil {
			return handoff.AttributeError(handoff.SideDestination, err)
		}
		if err := i.sendAutostart(ctx, stream, report); err != nil {
			return err
		}
		uri := report.URI
		job := i.startJob(i.ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
			return i.repeatWhileDomainIsBusy(ctx, func() error { return performMigration(client, domain, uri, options) })
		})
		i.driver.update(func() { i.job = job })
	}
	for !report.HasProcess {
		var err error
		if report, err = i.sendStep(stream, stepAwaitProcess); err != nil {
			return attributeStartError(stream, err)
		}
	}
	// The destination's hook does not wait for this call. It needs a worker of libvirtd, and each may be in a migration that waits for a hook.
	senderCheck := i.startJob(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
		isSending, err := isSendingDomain(client, domain)
		if err == nil && !isSending {
			return errOtherSender
		}
		return err
	})
	i.driver.update(func() { i.senderCheck = senderCheck })
	return nil
}

func (i *instance) startJob(ctx context.Context, call func(*golibvirt.Libvirt, golibvirt.Domain) error) *migrationJob {
	job := &migrationJob{done: make(chan struct{})}
	go func() {
		defer close(job.done)
		job.err = i.useDomain(ctx, call)
	}()
	return job
}

// getResult accepts a nil job, which is not done.
func (j *migrationJob) getResult() (isDone bool, err error) {
	if j != nil {
		select {
		case <-j.done:
			return true, j.err
		default:
		}
	}
	return false, nil
}

// checkSender needs the mutex. The destination has a complete guest, which is this one only if this QEMU has sent it, and so has stopped.
func (i *instance) checkSender() error {
	if isDone, err := i.senderCheck.getResult(); isDone || i.stopCount > i.stopCountAtAttempt {
		return err
	}
	return errOtherSender
}

// refreshTaps keeps the earlier taps unless libvirtd answers soon, since a hook may be waiting.
func (i *instance) refreshTaps(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tapsTimeout)
	defer cancel()
	_ = i.useDomain(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
		text, err := client.DomainGetXMLDesc(domain, 0)
		if err != nil {
			return err
		}
		current, err := domainxml.Parse(text)
		if err != nil {
			return err
		}
		var onTaps func()
		i.driver.update(func() {
			if taps := current.ListTaps(); !slices.Equal(taps, i.saved.Taps) {
				i.saved.Taps, onTaps = taps, i.onTaps
				err = i.saveState()
			}
		})
		if onTaps != nil {
			onTaps()
		}
		return err
	})
}

// sendAutostart passes on the one setting of a definition that libvirt does not migrate.
func (i *instance) sendAutostart(ctx context.Context, stream vmm.Stream, report loadReport) error {
	var autostart int32
	err := i.useDomain(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) (err error) {
		autostart, err = client.DomainGetAutostart(domain)
		return err
	})
	if err == nil && autostart != 0 && report.CanEnableAutostart {
		_, err = i.sendStep(stream, stepEnableAutostart)
	}
	return err
}

// checkRunning refuses a paused domain. libvirt would end its source without a lease request, so a failed handoff would lose it.
func (i *instance) checkRunning(ctx context.Context) error {
	var state int32
	err := i.useDomain(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) (err error) {
		state, _, err = client.DomainGetState(domain, 0)
		return err
	})
	if err == nil && golibvirt.DomainState(state) != golibvirt.DomainRunning {
		return errors.New("the domain is not running; resume it, or save it with 'virsh managedsave'")
	}
	return err
}

// busyDomainPattern matches the refusals of a libvirt that has yet to end the domain's previous migration. They precede the destination's hook "prepare".
var busyDomainPattern = regexp.MustCompile(`is already active|another migration job is already running`)

// repeatWhileDomainIsBusy stops once the attempt has ended, or has gone on with a migration that an operator has started.
func (i *instance) repeatWhileDomainIsBusy(ctx context.Context, migrate func() error) error {
	for deadline := time.Now().Add(busyDomainTimeout); ; {
		err := migrate()
		if err == nil || !busyDomainPattern.MatchString(err.Error()) || time.Now().After(deadline) || clock.Sleep(ctx, busyDomainInterval) != nil {
			return err
		}
		var isWaiting bool
		if i.driver.read(func() { isWaiting = i.isMigrating && !i.mayHaveJob }); !isWaiting {
			return err
		}
	}
}

func performMigration(client *golibvirt.Libvirt, domain golibvirt.Domain, uri string, options vmm.MigrationOptions) error {
	flags := golibvirt.MigrateLive | golibvirt.MigratePeer2peer
	isPersistent, err := client.DomainIsPersistent(domain)
	if isPersistent != 0 {
		flags |= golibvirt.MigratePersistDest | golibvirt.MigrateUndefineSource
	}
	if strings.HasPrefix(uri, "qemu+tls:") {
		flags |= golibvirt.MigrateTLS
	}
	var parameters []golibvirt.TypedParam
	if limitPercent := getThrottlePercent(options.Command.Options.GetMaxThrottleOrDefault()); limitPercent > 0 {
		flags, parameters = flags|golibvirt.MigrateAutoConverge, listThrottleParameters(limitPercent)
	}
	if limit := options.Command.Options.GetBandwidthBytesPerSecond(); limit > 0 {
		parameters = append(parameters, golibvirt.TypedParam{Field: golibvirt.MigrateParamBandwidth, Value: *golibvirt.NewTypedParamValueUllong(max(1, limit>>20))})
	}
	if err := cmp.Or(err, client.DomainMigrateSetMaxDowntime(domain, uint64(max(1, options.MaxPause.Milliseconds()/downtimeDivisor)), 0)); err != nil {
		return err
	}
	_, err = client.DomainMigratePerform3Params(domain, golibvirt.OptString{uri}, parameters, nil, flags)
	return err
}

// sendStep fails once libvirt has given up the migration on this host.
func (i *instance) sendStep(stream vmm.Stream, next step) (report loadReport, err error) {
	i.driver.read(func() {
		_, jobErr := i.job.getResult()
		_, senderErr := i.senderCheck.getResult()
		err = cmp.Or(jobErr, i.saved.Gate.CheckMigration(), senderErr)
	})
	if err != nil {
		return report, attributeToNeitherHost(err)
	}
	return exchangeStep(stream, next)
}

// attributeStartError attributes an error of libvirt to the destination if that has given up the domain.
func attributeStartError(stream vmm.Stream, err error) error {
	if failure, isOfLibvirt := errors.AsType[*handoff.AttemptError](err); isOfLibvirt && failure.Side == apiv1.FailureSide_FAILURE_SIDE_UNSPECIFIED {
		if report, _ := exchangeStep(stream, stepDescribe); report.HasEnded { // Without a report, the side is unknown.
			return handoff.AttributeError(handoff.SideDestination, failure.Err)
		}
	}
	return err
}

// sendImageID is for a guest that gets no new stamp at its arrival. A stamp that has changed since firstImageID may have missed the copy.
func (i *instance) sendImageID(stream vmm.Stream, firstImageID uint64) (err error) {
	var imageID uint64
	if i.driver.read(func() { imageID = i.saved.ImageID }); imageid.GetStamp(imageID) == imageid.GetStamp(firstImageID) {
		_, err = exchangeStep(stream, stepSetImageID, binary.LittleEndian.AppendUint64(nil, imageID)...)
	}
	return err
}

func exchangeStep(stream vmm.Stream, next step, argument ...byte) (report loadReport, err error) {
	if err := stream.SendChunk(append([]byte{byte(next)}, argument...)); err != nil {
		return report, err
	}
	encoded, err := stream.WaitForChunkAck()
	if err == nil && len(encoded) > 0 { // A destination that has refused the attempt reports nothing.
		if err = json.Unmarshal(encoded, &report); err != nil {
			err = fmt.Errorf("decode the destination's report: %w", err)
		}
	}
	return report, err
}

// Migrate implements vmm.Migrator. The agents' pause begins when the destination's libvirt asks for its lease.
func (i *instance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) (err error) {
	startTime := time.Now()
	var firstImageID uint64
	i.driver.update(func() { i.mayHaveJob, firstImageID = true, i.saved.ImageID })
	stream.ReportRound()
	watchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go i.watchResumes(watchCtx)
	getRefusal, stopWatching := i.watchProgress(ctx, stream)
	defer stopWatching()
	var report loadReport
	for !report.IsLoaded {
		// The throttle of an operator's own migration is the operator's.
		if err := getRefusal(); err != nil && !options.Command.Options.GetIsStartedByLibvirt() {
			return err
		}
		if report, err = i.sendStep(stream, stepStart); err != nil {
			return err
		}
	}
	stopWatching()
	hadStartedDisk := i.hadStartedDisk()
	if !hadStartedDisk && report.CanSetImageID {
		if err := i.sendImageID(stream, firstImageID); err != nil {
			return err
		}
	}
	var freezeErr error
	i.driver.update(func() {
		if err = i.checkSender(); err == nil {
			err = i.saved.Gate.CloseForHandoff()
		}
		if i.isHandedOver, i.mayBePaused = err == nil, true; i.isHandedOver {
			if i.beginPause(); !hadStartedDisk {
				freezeErr = i.freezeSource()
			}
		}
	})
	if err != nil {
		return attributeToNeitherHost(err)
	}
	if err = freezeErr; err == nil {
		err = stream.BeginPause()
	}
	if err != nil {
		// The Machine has recorded no pause, so it calls no Resume.
		return errors.Join(err, i.Resume(i.ctx))
	}
	if stopTime := i.config.Disks.GetStopTime(startTime); !stopTime.IsZero() {
		stream.ReportSelfStop(stopTime)
	}
	return stream.ConfirmPause()
}

// EndMigration implements vmm.Migrator. It aborts the job of a failed attempt, since the destination's
// agent may be down, and waits for the end of its own, with which the next one would collide.
func (i *instance) EndMigration(ctx context.Context) error {
	var job *migrationJob
	var isHandedOver, mayHaveJob bool
	i.driver.update(func() {
		job, isHandedOver, mayHaveJob = i.job, i.isHandedOver, i.mayHaveJob
		i.job, i.isMigrating, i.mayHaveJob = nil, false, false
	})
	if isHandedOver {
		return nil
	}
	defer i.requestMaintenance()
	if mayHaveJob {
		i.abortMigrationJob(ctx)
	}
	for job != nil {
		select {
		case <-job.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(maintenanceInterval):
			i.abortMigrationJob(ctx)
		}
	}
	return nil
}

// abortMigrationJob leaves any other job alone, such as a save.
func (i *instance) abortMigrationJob(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, abortTimeout)
	defer cancel()
	// The job may have ended. Otherwise the destination's lease still fails it.
	_ = i.useDomain(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
		if isSending, err := isSendingDomain(client, domain); !isSending {
			return err
		}
		return client.DomainAbortJob(domain)
	})
}

func isSendingDomain(client *golibvirt.Libvirt, domain golibvirt.Domain) (bool, error) {
	_, parameters, err := client.DomainGetJobStats(domain, 0)
	return slices.ContainsFunc(parameters, func(parameter golibvirt.TypedParam) bool {
		return parameter.Field == golibvirt.DomainJobOperationStr && parameter.Value.I == int32(golibvirt.DomainJobOperationStrMigrationOut)
	}), err
}

// waitForConfirmation precedes the kill of the process. The gate is closed, so the guest of a source stays paused.
func (i *instance) waitForConfirmation() {
	ctx, cancel := context.WithTimeout(i.ctx, confirmationTimeout)
	defer cancel()
	_ = i.driver.waitUntil(ctx, func() bool {
		return !i.isHandedOver || i.hasProcessExited || i.saved.Gate.HasRequest() || i.hasBypassedLease
	}) // The kill follows either way.
}

// attributeToNeitherHost is for libvirt's failures, whose cause may be on either host.
func attributeToNeitherHost(err error) error {
	return handoff.AttributeError(apiv1.FailureSide_FAILURE_SIDE_UNSPECIFIED, err)
}

// uriPattern admits no parameter, since some of those name a program that the source would run.
var uriPattern = regexp.MustCompile(`^(qemu\+(tls|tcp|ssh)://(\w[\w.-]*@)?[\w\[][\w.:\]-]*/system)?$`)

// CheckURI returns an error unless uri is empty or a valid Config.URI.
func CheckURI(uri string) error {
	if !uriPattern.MatchString(uri) {
		return fmt.Errorf("the URI is %.200q, expected qemu+tls://HOST/system, or the same with qemu+ssh or qemu+tcp", uri)
	}
	return nil
}
