package domains

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

func TestDecide(t *testing.T) {
	start, restore, move := &nodepb.DomainRequest{RequestId: 1}, &nodepb.DomainRequest{RequestId: 1, SavedImageId: 9}, &nodepb.DomainRequest{RequestId: 1, IsIncoming: true}
	runOn := func(host string) func(*Facts) {
		return func(f *Facts) { f.VM.IsActive, f.VM.Owner = true, &record.Holder{Host: host} }
	}
	startOn := func(host string) func(*Facts) {
		return func(f *Facts) { f.VM.Start = &record.StartRequest{RequestedHost: host} }
	}
	judgeImage := func(verdict ImageVerdict) func(*Facts) {
		return func(f *Facts) { f.CheckImage = func() ImageVerdict { return verdict } }
	}
	for name, test := range map[string]struct {
		request    *nodepb.DomainRequest
		isAccepted bool
		change     func(*Facts)
		expected   Action
	}{
		"a stopped VM":             {start, false, func(*Facts) {}, Begin},
		"a VM of another VMM":      {start, false, func(f *Facts) { f.VM.Spec.Vmm = nil }, Refuse},
		"a running VM":             {start, false, runOn("other"), Refuse},
		"a VM in a handoff":        {start, false, func(f *Facts) { f.Attempt = &apiv1.Migration{} }, Refuse},
		"a stopping VM":            {start, false, func(f *Facts) { f.VM.Stop = &record.StopRequest{} }, Wait},
		"a start elsewhere":        {start, false, startOn("other"), Refuse},
		"an earlier start here":    {start, false, startOn("here"), Begin},
		"an accepted start":        {start, true, startOn("here"), Wait},
		"a finished start":         {start, true, runOn("here"), Wait},
		"a failed start":           {start, true, func(*Facts) {}, Refuse},
		"the current image":        {restore, false, func(*Facts) {}, Begin},
		"another image":            {restore, false, judgeImage(ImageVerdict{CurrentID: 8}), Refuse},
		"a write since the save":   {restore, false, judgeImage(ImageVerdict{}), Refuse},
		"a restore beside a start": {restore, false, startOn("other"), Refuse},
		"a restore beside a try":   {restore, false, func(f *Facts) { f.VM.Start = &record.StartRequest{RequestedHost: "here", Target: &record.Holder{}} }, Wait},
		"an undecided image":       {restore, false, judgeImage(NewUndecidedVerdict("no quorum")), Wait},
		"a migration":              {move, false, runOn("other"), Begin},
		"an earlier migration":     {move, false, func(f *Facts) { f.Attempt = &apiv1.Migration{RequestId: 2} }, Wait},
		"an accepted migration":    {move, true, func(f *Facts) { f.Attempt = &apiv1.Migration{RequestId: 1} }, Wait},
		"a failed migration":       {move, true, runOn("other"), Refuse},
	} {
		facts := Facts{Host: "here", IsAccepted: test.isAccepted, VM: &record.Vm{
			Spec: &apiv1.VmSpec{Vmm: &apiv1.VmSpec_Libvirt{Libvirt: &apiv1.LibvirtSpec{}}}, SavedImageId: 9, SavedGrantNumber: 4, LastGrantNumber: 4,
		}}
		judgeImage(ImageVerdict{CurrentID: 9})(&facts)
		test.change(&facts)
		action, reason := Decide(test.request, facts)
		require.Equal(t, test.expected, action, name)
		require.True(t, action != Refuse || reason != "", name)
	}
}
