package core

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/calls"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/wave"
	"drainless/internal/rpc/nodepb"
)

// applyMaxPause gives an attempt the VM's own maximum pause, unless an operator has moved this VM with another.
func (v *vm) applyMaxPause(migration *apiv1.Migration) {
	if v.MaxPauseNs > 0 && (migration.DrainId != 0 || migration.Options.GetMaxPauseNs() == 0) {
		migration.Options = proto.CloneOf(cmp.Or(migration.Options, &apiv1.HandoffOptions{}))
		migration.Options.MaxPauseNs = v.MaxPauseNs
	}
}

// UpdateVM implements the operator API. It applies all of the request or none.
func (c *Core) UpdateVM(request *apiv1.UpdateVmRequest) (Query[*apiv1.Vm], error) {
	vmID, err := c.mutateVM(request.RequestId, request.Name, func(v *vm) error {
		labels := map[string]string{}
		maps.Copy(labels, v.Labels)
		for _, key := range request.RemovedLabels {
			delete(labels, key)
		}
		maps.Copy(labels, request.Labels)
		maxPauseNs, spec := *cmp.Or(request.MaxPauseNs, &v.MaxPauseNs), proto.CloneOf(v.Spec)
		spec.Pool, spec.Group = *cmp.Or(request.Pool, &spec.Pool), *cmp.Or(request.Group, &spec.Group)
		spec.MemoryBytes, spec.VcpuCount = *cmp.Or(request.MemoryBytes, &spec.MemoryBytes), *cmp.Or(request.VcpuCount, &spec.VcpuCount)
		if err := validateSettings(&nodepb.VmSettings{Labels: labels, MaxPauseNs: maxPauseNs, MaxThrottle: request.MaxThrottle}); err != nil {
			return err
		}
		if err := checkStartable(spec); err != nil && request.GetAutoRestart() {
			return err
		}
		if !proto.Equal(spec, v.Spec) {
			if err := c.checkSpecChange(v, spec); err != nil {
				return err
			}
			c.scheduler.ChangeSpec(&v.schedule, func() { v.edit().Spec = spec })
		}
		v.edit().Labels, v.edit().MaxPauseNs, v.edit().MaxThrottle = labels, maxPauseNs, cmp.Or(request.MaxThrottle, v.MaxThrottle)
		if request.AutoRestart != nil {
			v.edit().AutoRestart = *request.AutoRestart
		}
		v.edit().SettingsRevision++
		return nil
	})
	return c.newVMQuery(vmID, false, nil), err
}

func (c *Core) checkSpecChange(v *vm, spec *apiv1.VmSpec) error {
	limited := proto.CloneOf(spec)
	if spec.Group == v.Spec.Group {
		limited.Group = "" // It needs no further room in its own group.
	}
	if err := c.validateSpecLimits(limited); err != nil {
		return err
	}
	if err := c.config.ValidateSpec(spec); err != nil {
		return apicall.NewInvalidError("VM %q: %v", spec.Name, err)
	}
	isInPool := func(h *host) bool { return h.Labels[machine.PoolLabel] == spec.Pool }
	switch {
	case spec.VcpuCount == 0:
		return apicall.NewInvalidError("vcpu_count is 0, expected at least 1")
	case v.attempt != nil || v.Start != nil || v.Move != nil || v.schedule.HasReservation():
		return apicall.NewStateError("VM %q is starting or about to move; its pool, group and size can change afterwards", spec.Name)
	case (spec.MemoryBytes != v.Spec.MemoryBytes || spec.VcpuCount != v.Spec.VcpuCount) && !c.isKnownStopped(v):
		return apicall.NewStateError("VM %q is not known to be stopped; its memory and vCPUs can change after `vm stop %[1]s`", spec.Name)
	case spec.Pool != v.Spec.Pool && !slices.ContainsFunc(c.hostsByName.Values(), isInPool):
		return status.Errorf(codes.NotFound, "no host is in pool %.100q", spec.Pool)
	case slices.ContainsFunc(v.boundHosts, func(h *host) bool { return c.scheduler.HasPeer(h.schedule, &v.schedule, spec.Group) }):
		return apicall.NewStateError("the host of VM %q has a VM of group %s; migrate one of them first", spec.Name, spec.Group)
	}
	return nil
}

func (v *vm) buildSettings() *nodepb.VmSettings {
	return &nodepb.VmSettings{Pool: v.Spec.Pool, Group: v.Spec.Group, Labels: v.Labels, MaxPauseNs: v.MaxPauseNs, MaxThrottle: v.MaxThrottle, AutoRestart: v.AutoRestart}
}

func (v *vm) hasUnsavedSettings() bool { return v.SavedSettingsRevision != v.SettingsRevision }

// ensureSettingsSaved sends the latest update to h if it is the owner, so that an adoption finds it.
// It waits for an open attempt, whose destination may have an earlier revision.
func (v *vm) ensureSettingsSaved(h *host) {
	if !v.hasUnsavedSettings() || !v.IsActive || v.Owner.Host != h.Name || v.attempt != nil {
		return
	}
	call := v.calls.Ensure(calls.Key{Link: &h.link, Kind: calls.SaveSettings, Number: v.SettingsRevision})
	call.SendUntilSuccess(func() *nodepb.HostCommand {
		return &nodepb.HostCommand{Body: &nodepb.HostCommand_SaveVmSettings{SaveVmSettings: &nodepb.SaveVmSettings{VmId: v.Spec.Id, Settings: v.buildSettings()}}}
	})
	if call.HasSucceeded() {
		v.edit().SavedSettingsRevision = v.SettingsRevision
	}
}

// extractSettings returns the settings of assignment, also if a controller of release e5a5bb6 has issued it.
func extractSettings(assignment *nodepb.Assignment) *nodepb.VmSettings {
	spec := assignment.GetSpec()
	return cmp.Or(assignment.GetSettings(), &nodepb.VmSettings{Pool: spec.GetPool(), Group: spec.GetGroup(), AutoRestart: assignment.GetAutoRestart()})
}

// validateSettings checks the values in settings that validateSpecLimits does not cover.
func validateSettings(settings *nodepb.VmSettings) error {
	if err := wave.ValidateMaxThrottle(settings.GetMaxThrottle()); err != nil {
		return err
	}
	if settings.MaxPauseNs < 0 {
		return apicall.NewInvalidError("max_pause_ns is %d, expected zero or more", settings.MaxPauseNs)
	}
	if err := apiv1.ValidateVMLabels(settings.Labels); err != nil {
		return apicall.NewInvalidError("%v", err)
	}
	return nil
}
