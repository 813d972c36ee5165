package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/domains"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// maxSavedImageBytes exceeds the logs of a VM whose disks all have their most pending requests, and fits a write to etcd.
const maxSavedImageBytes = 1 << 20

// fenceSurveyLifetime exceeds the intervals at which a hook and a snapshot repeat their requests.
const fenceSurveyLifetime = 5 * time.Second

const surveyPendingReason = "the store nodes have yet to tell whether its disks have been used since it was saved"

// savedImageState is what a term knows about the saved image of a VM, besides the record.
type savedImageState struct {
	// deferredImage is the latest one that was reported while the record lacked its grant, or had the VM as active.
	deferredImage *nodepb.SavedImage
	// fenceSurvey is nil after each report of a copy.
	fenceSurvey *fenceSurvey
	// keptID is the id of the current image while KeepSavedImage issues grants, which carry it. Otherwise it is zero.
	keptID uint64
}

// fenceSurvey asks for the fences of all disks of a VM that has no copy.
type fenceSurvey struct {
	lastGrantNumber uint32
	startTime       time.Time
	// surveys has nil for a disk without an answer. endTime is zero until there is none.
	surveys []*segments.Survey
	endTime time.Time
	err     error
}

// recordSavedImage precedes the end of the owner.
func (d domainVM) recordSavedImage(h *host, report *nodepb.CopyReport) {
	c, v := d.core, d.vm
	if v.image.fenceSurvey = nil; !report.HasEndedHere || report.SavedImage == nil {
		return
	}
	image := &nodepb.SavedImage{Id: report.SavedImage.Id, DiskStates: report.SavedImage.DiskStates, GrantNumber: report.GrantNumber}
	isOwner := c.getOwner(v) == h && v.Owner.GrantNumber == image.GrantNumber
	isDestination := v.attempt != nil && v.attempt.destination == h && v.attempt.GrantNumber == image.GrantNumber
	if !d.isValidImage(image) || !isOwner && !isDestination {
		d.offerImage(image)
		return
	}
	if d.mergeImage(image, true); !isOwner || v.SavedImageId != image.Id {
		return
	}
	// The copy had the right to run until its end, so the later grants are those of failed attempts.
	if _, err := v.grants.AuthorizeMigration(); err == nil && !v.grants.IsStale() && v.Start == nil {
		v.edit().SavedGrantNumber = v.LastGrantNumber
	}
}

func (d domainVM) isValidImage(image *nodepb.SavedImage) bool {
	return image.GetId() != 0 && d.vm.Spec.GetLibvirt() != nil && proto.Size(image) <= maxSavedImageBytes
}

// offerImage takes an image, which may be nil, from a host that the records do not bind to the VM.
func (d domainVM) offerImage(image *nodepb.SavedImage) {
	v := d.vm
	switch deferred := v.image.deferredImage; {
	case !d.isValidImage(image):
	case !v.IsActive && image.GrantNumber <= v.LastGrantNumber:
		d.mergeImage(image, false)
	case image.Id == deferred.GetId():
		if deferred.GrantNumber = max(deferred.GrantNumber, image.GrantNumber); len(deferred.DiskStates) == 0 {
			deferred.DiskStates = image.DiskStates
		}
	case image.GrantNumber > deferred.GetGrantNumber():
		v.image.deferredImage = proto.CloneOf(image)
	}
}

// mergeImage keeps the image of the later copy. isFromHolder is set if the records give the image's grant to its sender.
func (d domainVM) mergeImage(image *nodepb.SavedImage, isFromHolder bool) {
	v, recordedNumber := d.vm, domains.GetCopyGrantNumber(d.vm.Vm)
	var snapshotNumber uint32
	if image.Id == v.SavedCopy.GetImageId() {
		snapshotNumber = v.SavedCopy.SnapshotGrantNumber
	}
	if image.Id != v.SavedImageId {
		if image.GrantNumber < recordedNumber || image.GrantNumber == recordedNumber && !isFromHolder {
			return
		}
		v.edit().SavedImageId, v.edit().SavedDiskStates, v.edit().SavedGrantNumber, recordedNumber = image.Id, nil, 0, 0
	}
	// The same id is that of a start whose guest has not run, and may have had an outdated image.
	if len(v.SavedDiskStates) == 0 && len(image.DiskStates) > 0 {
		v.edit().SavedDiskStates = image.DiskStates
	}
	if image.GrantNumber > recordedNumber {
		v.edit().SavedCopy = &record.SavedCopy{ImageId: image.Id, GrantNumber: image.GrantNumber, SnapshotGrantNumber: snapshotNumber}
		v.edit().SavedGrantNumber = max(v.SavedGrantNumber, image.GrantNumber)
	}
}

// checkImage returns whether the saved image of a VM without a copy has its disks' last write. Its caller repeats it while that is undecided.
func (d domainVM) checkImage() domains.ImageVerdict {
	v := d.vm
	if v.SavedImageId == 0 && v.image.deferredImage == nil {
		return domains.ImageVerdict{}
	}
	if _, err := v.grants.Authorize(grants.ForGrant); err != nil {
		return domains.NewUndecidedVerdict(status.Convert(err).Message())
	}
	if index := slices.IndexFunc(v.reporters, func(h *host) bool { return hasCopy(h.reports[v.Spec.Id]) }); index >= 0 {
		return domains.NewUndecidedVerdict(v.reporters[index].Name + " has a copy of the VM")
	}
	deferred := v.image.deferredImage
	v.image.deferredImage = nil
	d.offerImage(deferred)
	for _, attached := range v.disks {
		// This import or export may raise its fence at any time.
		if attached.ledger.EndOverdueOperatorGrant(); attached.OperatorGrantNumber > v.SavedGrantNumber {
			return domains.ImageVerdict{Reason: fmt.Sprintf("an import or export has used disk %q since this image was saved", attached.Name)}
		}
	}
	surveyed := d.ensureFenceSurvey()
	switch {
	case surveyed.endTime.IsZero():
		return domains.NewUndecidedVerdict(surveyPendingReason)
	case surveyed.err != nil:
		v.image.fenceSurvey = nil
		return domains.NewUndecidedVerdict(surveyed.err.Error())
	case v.SavedImageId == 0 || domains.IsImageOutdated(v.Vm, surveyed.surveys):
		return domains.ImageVerdict{}
	}
	return d.checkLaterHolders(surveyed)
}

// checkLaterHolders requires that no host with a grant since the save can have raised a fence after surveyed began.
func (d domainVM) checkLaterHolders(surveyed *fenceSurvey) domains.ImageVerdict {
	v := d.vm
	for index, survey := range surveyed.surveys {
		for _, grant := range survey.Grants {
			if grant.IsForOperator() || grant.Number <= v.SavedGrantNumber || nodepb.HasGrantEnded(v.disks[index].EndedGrants, grant.Host, grant.BootID, grant.Number) {
				continue
			}
			switch h := d.core.hosts[grant.Host]; {
			case h != nil && h.IsConfirmedDown:
				return domains.ImageVerdict{Reason: grant.Host + " was confirmed down with a later grant, and only it knows that no guest runs under that; start that host, or remove the image and boot the domain"}
			case h == nil || !h.IsConnected():
				return domains.NewUndecidedVerdict(grant.Host + " has a later grant of its disks, and is disconnected")
			case !h.GetConnectTime().Before(surveyed.startTime):
				v.image.fenceSurvey = nil
				return domains.NewUndecidedVerdict(surveyPendingReason)
			}
		}
	}
	return domains.ImageVerdict{CurrentID: v.SavedImageId}
}

func (d domainVM) ensureFenceSurvey() *fenceSurvey {
	c, v := d.core, d.vm
	if last := v.image.fenceSurvey; last != nil && last.lastGrantNumber == v.LastGrantNumber &&
		(last.endTime.IsZero() || !c.clock.IsDeadlineReached(last.endTime.Add(fenceSurveyLifetime))) {
		return last
	}
	started := &fenceSurvey{lastGrantNumber: v.LastGrantNumber, startTime: c.clock.Now(), surveys: make([]*segments.Survey, len(v.disks))}
	v.image.fenceSurvey = started
	for index, attached := range v.disks {
		c.storage.StartGrantSurvey(attached.Disk, func(survey *segments.Survey, err error) {
			if err == nil && !survey.HasQuorum {
				err = fmt.Errorf("no quorum of store nodes has told whether disk %q has been used since the save", attached.Name)
			}
			if started.surveys[index], started.err = survey, cmp.Or(started.err, err); !slices.Contains(started.surveys, nil) {
				started.endTime = c.clock.Now()
			}
		})
	}
	return started
}

// KeepSavedImage implements snapshots.Environment.
func (e snapshotsEnvironment) KeepSavedImage(diskID uint64, issueGrants func() error) error {
	v := e.c.disks[diskID].vm
	if v == nil || v.mayUseDisks() {
		return issueGrants()
	}
	// The snapshot's fences hide the earlier ones.
	verdict := domainVM{e.c, v}.checkImage()
	if verdict.IsUndecided {
		return fmt.Errorf("VM %q may have a saved image: %s", v.Spec.Name, verdict.Reason)
	}
	v.image.keptID = verdict.CurrentID
	err := issueGrants() // checkImage has reconciled the disks, so only these grants raise the number.
	if v.image.keptID = 0; v.SavedImageId == 0 {
		return err
	}
	// Without the verdict, an earlier snapshot counts no longer: another generation may have used a number below it.
	v.edit().SavedCopy = &record.SavedCopy{ImageId: v.SavedImageId, GrantNumber: domains.GetCopyGrantNumber(v.Vm)}
	if verdict.CurrentID != 0 {
		v.edit().SavedGrantNumber, v.edit().SavedCopy.SnapshotGrantNumber = v.LastGrantNumber, v.LastGrantNumber
	}
	return err
}
