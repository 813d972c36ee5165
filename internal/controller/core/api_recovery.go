package core

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
)

// newSurveyQuery answers with the result of apply, once the survey of startSurvey has ended.
func newSurveyQuery[T any](c *Core, diskID uint64, startSurvey func(uint64, func(*segments.Survey, error)), apply func(*segments.Survey) (T, error)) Query[T] {
	var result T
	var resultErr error
	isReady, topic := false, Topic{DiskID: diskID}
	startSurvey(diskID, func(survey *segments.Survey, err error) {
		if isReady = true; err != nil {
			resultErr = apicall.NewStateError("%v", err)
		} else {
			result, resultErr = apply(survey)
		}
		c.config.Sink.Notify(topic)
	})
	return Query[T]{Topics: []Topic{topic}, Poll: func() (T, bool, error) { return result, isReady, resultErr }}
}

// RecoverDisk implements the operator API.
func (c *Core) RecoverDisk(request *apiv1.RecoverDiskRequest) (query Query[*apiv1.RecoveryPlan], err error) {
	if c.requests.Get(request.RequestId) != nil {
		return apicall.NewReadyQuery(&apiv1.RecoveryPlan{ConfirmationCode: request.ConfirmationCode, IsApplied: true}), nil
	}
	d, err := apicall.FindByName(&c.disksByName, "disk", request.Name)
	if err != nil {
		return query, err
	}
	return newSurveyQuery(c, d.Id, c.storage.StartRecoverySurvey, func(survey *segments.Survey) (*apiv1.RecoveryPlan, error) {
		return c.recoverDisk(d, survey, request)
	}), nil
}

func (c *Core) recoverDisk(d *disk, survey *segments.Survey, request *apiv1.RecoverDiskRequest) (*apiv1.RecoveryPlan, error) {
	if c.disks[d.Id] != d {
		return nil, status.Errorf(codes.NotFound, "disk %q has been deleted", d.Name)
	}
	if d.IsDeleted() {
		return nil, apicall.NewStateError("%s", d.DescribeWait())
	}
	if err := c.checkNotInUse(d); err != nil {
		return nil, err
	}
	permit, err := d.ledger.AuthorizeRecovery(survey)
	if err != nil {
		return nil, err
	}
	plan, err := c.storage.PlanRecovery(d.Disk, survey, request.Survivors)
	switch {
	case err != nil:
		return nil, apicall.NewStateError("%v", err)
	case len(plan.View.Segments) == 0:
		return plan.View, nil
	case request.ConfirmationCode == "":
		return plan.View, nil
	case !strings.EqualFold(request.ConfirmationCode, plan.View.ConfirmationCode):
		return nil, apicall.NewStateError("confirmation_code %.100q is not that of the current plan for disk %q; read the plan again", request.ConfirmationCode, d.Name)
	}
	_, err = c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		if d.MayLackRecoveries {
			// Restored records have the features of the lost nodes as of the backup, and those nodes cannot report later ones.
			if err := c.Features.EnableWithoutAbsentNodes(feature.RecoveryTimes); err != nil {
				return 0, apicall.NewStateError("disk %q has been through a restore of the controllers, and a recovery that the records lack could replace this one: %v", d.Name, err)
			}
		}
		c.config.Logger.Warn("an operator has confirmed the recovery of a disk", "disk", d.Name, "segments", len(plan.View.Segments))
		d.ledger.ApplyRecovery(permit, survey, plan)
		return d.Id, nil
	})
	plan.View.IsApplied = true
	return plan.View, err
}

// AdoptDisk implements the operator API.
func (c *Core) AdoptDisk(request *apiv1.AdoptDiskRequest) (query Query[*apiv1.Disk], err error) {
	query = newSurveyQuery(c, request.DiskId, c.storage.StartSurvey, func(survey *segments.Survey) (*apiv1.Disk, error) {
		_, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) { return request.DiskId, c.adoptDisk(survey, request) })
		return nil, err
	})
	pollAdoption := query.Poll
	// The view must follow Settle, which applies the stores' reports.
	query.Poll = func() (*apiv1.Disk, bool, error) {
		if _, isReady, err := pollAdoption(); !isReady || err != nil {
			return nil, isReady, err
		}
		if d := c.disks[request.DiskId]; d != nil {
			return d.buildView(), true, nil
		}
		return nil, true, status.Errorf(codes.NotFound, "disk %q was adopted and has since been deleted", request.Name)
	}
	return query, nil
}

func (c *Core) adoptDisk(survey *segments.Survey, request *apiv1.AdoptDiskRequest) error {
	if known := c.disks[request.DiskId]; known != nil {
		return status.Errorf(codes.AlreadyExists, "disk %s has a record, under the name %q", vdisk.ID(known.Id), known.Name)
	}
	hasVariables := strings.HasSuffix(request.Name, variablesDiskSuffix)
	if err := c.validateNewDiskName(request.Name); err != nil && !hasVariables {
		return err
	}
	// Only the first fence marks a clone or an import as incomplete. A disk without a fence has no data, and may be one.
	value := &record.Disk{Id: request.DiskId, Name: request.Name, CreateUnixNs: c.clock.Now().UnixNano(), IsIncomplete: survey.IsIncomplete() || survey.Fence == 0}
	if err := survey.RestoreSegments(value); err != nil {
		return status.Error(codes.NotFound, err.Error())
	}
	var v *vm
	err := c.grants.AuthorizeAdoption(value, survey)
	if err == nil && hasVariables {
		v, err = c.findVMForVariables(value)
	}
	if err != nil {
		return err
	}
	c.withdrawTombstone(value.Id)
	record.MarkRestored(value) // Only its replicas know its grants.
	if d := c.indexDisk(c.storage.AddDisk(value)); v != nil {
		c.attachVariablesDisk(v, d)
		c.vmQueue.Push(v)
	}
	return nil
}
