package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"drainless/internal/cli/htmlreport"
	"drainless/internal/platform/clock"
	"drainless/internal/testing/bench/benchpb"
)

const (
	resourceSampleInterval = 10 * time.Second
	// resourcePeriodCount is the number of equal parts of a run whose peaks the summary compares.
	resourcePeriodCount = 4
)

// ResourceSample is what the daemons of all machines held at one time.
type ResourceSample struct {
	// Seconds counts from the wave's start.
	Seconds float64                  `json:"time_s"`
	Roles   map[string]ResourceUsage `json:"roles"`
}

// ResourceUsage is the sum over the nodes of one role.
type ResourceUsage struct {
	MemoryBytes     uint64 `json:"memory_bytes"`
	DescriptorCount uint64 `json:"descriptors"`
	FileBytes       uint64 `json:"file_bytes"`
}

// resourceKinds gives the unit in which the summary and the plots show each field of a ResourceUsage.
var resourceKinds = []struct {
	label    string
	getValue func(ResourceUsage) uint64
}{
	{"Memory (MiB)", func(usage ResourceUsage) uint64 { return usage.MemoryBytes >> 20 }},
	{"Descriptors", func(usage ResourceUsage) uint64 { return usage.DescriptorCount }},
	{"Files (MiB)", func(usage ResourceUsage) uint64 { return usage.FileBytes >> 20 }},
}

// sampleResources appends to run.resourceSamples until ctx ends. It omits a sample that lacks a machine.
func (run *coordinator) sampleResources(ctx context.Context) {
	for {
		seconds := time.Since(run.state.Start).Seconds()
		if roles, err := run.machines.sumResourceUsage(ctx); err == nil {
			run.resourceSamples = append(run.resourceSamples, ResourceSample{seconds, roles})
		}
		if clock.Sleep(ctx, resourceSampleInterval) != nil {
			return
		}
	}
}

func (machines *fleet) sumResourceUsage(ctx context.Context) (map[string]ResourceUsage, error) {
	ctx, cancel := context.WithTimeout(ctx, briefCallTimeout)
	defer cancel()
	responses := make([]*benchpb.MachineResourceUsage, len(machines.members))
	err := machines.forEachMember(func(index int, target *member) (err error) {
		responses[index], err = target.GetResourceUsage(ctx)
		return err
	})
	roles := map[string]ResourceUsage{}
	for _, response := range responses {
		for _, node := range response.GetNodes() {
			sum := roles[node.Role]
			roles[node.Role] = ResourceUsage{sum.MemoryBytes + node.MemoryBytes, sum.DescriptorCount + node.DescriptorCount, sum.FileBytes + node.FileBytes}
		}
	}
	return roles, err
}

// writeResourcePeaks writes lines with a tab between the label and the value, unless the run was too short.
func writeResourcePeaks(table io.Writer, samples []ResourceSample) {
	if len(samples) < 2*resourcePeriodCount {
		return
	}
	for _, kind := range resourceKinds {
		fmt.Fprintf(table, "%s\tpeak in each quarter of the run", kind.label)
		for _, role := range slices.Sorted(maps.Keys(samples[0].Roles)) {
			var peaks [resourcePeriodCount]uint64
			for index, sample := range samples {
				period := index * resourcePeriodCount / len(samples)
				peaks[period] = max(peaks[period], kind.getValue(sample.Roles[role]))
			}
			fmt.Fprintf(table, "\n\t%s:", role)
			for _, peak := range peaks {
				fmt.Fprintf(table, " %s", humanize.Comma(int64(peak)))
			}
		}
		fmt.Fprintln(table)
	}
}

// buildResourcePlots returns a plot for each kind of resource, with a line for each role.
func buildResourcePlots(samples []ResourceSample) (plots []htmlreport.Plot) {
	if len(samples) < 2 {
		return nil
	}
	for _, kind := range resourceKinds {
		plot := htmlreport.Plot{Title: kind.label, XLabel: "seconds from the start"}
		for _, role := range slices.Sorted(maps.Keys(samples[0].Roles)) {
			series := htmlreport.Series{Name: role, IsLine: true}
			for _, sample := range samples {
				series.Points = append(series.Points, htmlreport.Point{X: sample.Seconds, Y: float64(kind.getValue(sample.Roles[role]))})
			}
			plot.Series = append(plot.Series, series)
		}
		plots = append(plots, plot)
	}
	return plots
}
