package cli

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

// vmImpact is what a set of attempts has cost one VM.
type vmImpact struct {
	id           uint64
	Name         string            `json:"name"`
	Labels       map[string]string `json:"labels"`
	AttemptCount int               `json:"attempt_count"`
	MaxPauseNs   int64             `json:"max_pause_ns"`
	// SlowRequestCount counts its own requests over 200 ms.
	SlowRequestCount  uint64 `json:"slow_request_count"`
	ThrottledNs       int64  `json:"throttled_ns"`
	DroppedFrameCount uint64 `json:"dropped_frame_count"`
}

var impactHeader = []string{"SLOW REQUESTS", "THROTTLED", "DROPPED FRAMES"}

func (i *vmImpact) addAttempt(migration *apiv1.Migration) {
	metrics := migration.Result.GetMetrics()
	i.AttemptCount++
	i.MaxPauseNs = max(i.MaxPauseNs, metrics.GetPauseNs())
	i.SlowRequestCount += migration.DiskImpact.GetSlowRequestCount()
	i.ThrottledNs += metrics.GetThrottledNs()
	i.DroppedFrameCount += metrics.GetDroppedFrameCount()
}

// formatCells returns the columns of impactHeader.
func (i *vmImpact) formatCells() []any {
	return []any{i.SlowRequestCount, formatNanoseconds(i.ThrottledNs), i.DroppedFrameCount}
}

// selectWorstVMs returns the count worst VMs by each measure. The worst by any measure come first.
func selectWorstVMs(migrations []*apiv1.Migration, count int) []*vmImpact {
	impactsByID := map[uint64]*vmImpact{}
	for _, migration := range migrations {
		if impactsByID[migration.VmId] == nil {
			impactsByID[migration.VmId] = &vmImpact{id: migration.VmId, Name: migration.VmName}
		}
		impactsByID[migration.VmId].addAttempt(migration)
	}
	ranks := map[*vmImpact]int{}
	measures := []func(*vmImpact) uint64{
		func(i *vmImpact) uint64 { return uint64(i.MaxPauseNs) },
		func(i *vmImpact) uint64 { return i.SlowRequestCount },
		func(i *vmImpact) uint64 { return uint64(i.ThrottledNs) },
		func(i *vmImpact) uint64 { return i.DroppedFrameCount },
	}
	for measureIndex, getMeasure := range measures {
		impacts := slices.SortedFunc(maps.Values(impactsByID), func(a, b *vmImpact) int {
			return cmp.Or(cmp.Compare(getMeasure(b), getMeasure(a)), cmp.Compare(a.Name, b.Name))
		})
		for index, impact := range impacts[:min(count, len(impacts))] {
			if rank := 1 + index*len(measures) + measureIndex; getMeasure(impact) > 0 {
				ranks[impact] = min(rank, cmp.Or(ranks[impact], rank))
			}
		}
	}
	return slices.SortedFunc(maps.Keys(ranks), func(a, b *vmImpact) int { return cmp.Compare(ranks[a], ranks[b]) })
}

// addCurrentLabels leaves a deleted VM without labels.
func addCurrentLabels(ctx context.Context, client *apiclient.Client, impacts []*vmImpact) error {
	for _, impact := range impacts {
		vm, err := client.GetVm(ctx, &apiv1.GetVmRequest{Name: impact.Name})
		if err != nil && status.Code(err) != codes.NotFound {
			return err
		}
		if impact.Labels = map[string]string{}; vm.GetSpec().GetId() == impact.id {
			maps.Copy(impact.Labels, vm.Labels)
		}
	}
	return nil
}

func buildWorstVMTable(impacts []*vmImpact) table {
	rows := newTable(slices.Concat([]string{"WORST VMS", "ATTEMPTS", "PAUSE"}, impactHeader, []string{"LABELS"})...)
	for _, impact := range impacts {
		rows.addRow(slices.Concat([]any{impact.Name, impact.AttemptCount, formatNanoseconds(impact.MaxPauseNs)}, impact.formatCells(), []any{formatLabelList(impact.Labels)})...)
	}
	return rows
}

// newLabelFilter returns a function that drops the attempts of the VMs that do not have labels now.
func newLabelFilter(ctx context.Context, client *apiclient.Client, labels map[string]string) (func([]*apiv1.Migration) []*apiv1.Migration, error) {
	isSelected := map[uint64]bool{}
	if len(labels) > 0 {
		vms, err := client.ListAllVms(ctx, &apiv1.ListVmsRequest{Page: &apiv1.Page{Size: apiv1.MaxPageSize}, Labels: labels})
		if err != nil {
			return nil, err
		}
		for _, vm := range vms {
			isSelected[vm.Spec.Id] = true
		}
	}
	return func(migrations []*apiv1.Migration) []*apiv1.Migration {
		return slices.DeleteFunc(migrations, func(migration *apiv1.Migration) bool { return len(labels) > 0 && !isSelected[migration.VmId] })
	}, nil
}
