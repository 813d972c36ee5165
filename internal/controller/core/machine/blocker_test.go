package machine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindBlocker(t *testing.T) {
	confirmDown := func(f *Facts) { f.IsConnected, f.IsConfirmedDown, f.IsConfirmedInTerm = false, true, true }
	for name, test := range map[string]struct {
		change   func(*Facts)
		expected Blocker
	}{
		"a permit of a drain":         {func(*Facts) {}, None},
		"no permit and no other node": {func(f *Facts) { f.Permit, f.HasNodes, f.Controllers = State{}, false, ControllerCounts{} }, None},
		"no cordon":                   {func(f *Facts) { f.IsCordoned = false }, NotCordoned},
		"a VM":                        {func(f *Facts) { f.HasVMs = true }, HasVMs},
		"an unfenced VM":              {func(f *Facts) { f.HasUnfencedVM = true }, HasUnfencedVM},
		"no connection":               {func(f *Facts) { f.IsConnected = false }, Disconnected},
		"an old confirmation":         {func(f *Facts) { f.IsConnected, f.IsConfirmedDown = false, true }, ConfirmedInEarlierTerm},
		"a new confirmation":          {confirmDown, None},
		"an instance":                 {func(f *Facts) { f.HasInstance = true }, HasInstance},
		"an exiting VMM":              {func(f *Facts) { f.HasExitingVMM = true }, HasExitingVMM},
		"a domain":                    {func(f *Facts) { f.HasDomain = true }, HasDomain},
		"an unacknowledged outcome":   {func(f *Facts) { f.HasUnacknowledgedOutcome = true }, OutcomeUnacknowledged},
		"a halted wave":               {func(f *Facts) { f.Wave = WaveFacts{AwaitsPatch: true, IsWithheld: true} }, WithheldByWave},
		"a halt during the patch":     {func(f *Facts) { f.Wave.IsWithheld, f.Permit.HookClaimID = true, 1 }, None},
		"an earlier hook":             {func(f *Facts) { f.Wave.AwaitsPatch, f.Permit.HookClaimID = true, 1 }, EarlierPatchOpen},
		"an earlier reboot order":     {func(f *Facts) { f.Wave.AwaitsPatch, f.Permit.MayHaveOrderedReboot = true, true }, EarlierPatchOpen},
		"a new name":                  {func(f *Facts) { f.AwaitsOtherPermit = true }, AwaitsOtherPermit},
		"a former name":               {func(f *Facts) { f.HasOtherHost = true }, HasOtherHost},
		"two replicas":                {func(f *Facts) { f.HoldsSegmentQuorum = true }, HoldsSegmentQuorum},
		"two controllers":             {func(f *Facts) { f.Controllers.OnMachine = 2 }, HoldsControllerQuorum},
		"another store is down":       {func(f *Facts) { f.IsStoreRequired = true }, StoreRequired},
		"another controller is down":  {func(f *Facts) { f.Controllers.AvailableElsewhere = 1 }, ControllerRequired},
		"a dead agent beside a store": {func(f *Facts) { confirmDown(f); f.IsStoreRequired = true }, StoreRequired},
		"a machine that is off":       {func(f *Facts) { confirmDown(f); f.IsStoreRequired, f.AreNodesDisconnected = true, true }, None},
		"a health check":              {func(f *Facts) { f.Wave.IsChecking = true }, ReturningToService},
		"a patch without a reboot":    {func(f *Facts) { f.Permit.IsHeldByWave = true }, ReturningToService},
		"a pending reboot":            {func(f *Facts) { f.Wave.IsChecking, f.Permit.IsRebootPending = true, true }, None},
		"a crash during the hook":     {func(f *Facts) { f.Permit = State{HookClaimID: 1} }, RebootedDuringHook},
		"a wave without a permit":     {func(f *Facts) { f.Permit, f.IsInWave = State{}, true }, NotIssuedYet},
		"a cordon without a permit":   {func(f *Facts) { f.Permit = State{} }, NeedsPermit},
	} {
		facts := Facts{
			IsCordoned: true, IsConnected: true, HasNodes: true, Permit: State{IsBootReleased: true},
			Controllers: ControllerCounts{Total: 3, Required: 2, OnMachine: 1, AvailableElsewhere: 2},
		}
		test.change(&facts)
		require.Equal(t, test.expected, FindBlocker(facts), name)
	}
}
