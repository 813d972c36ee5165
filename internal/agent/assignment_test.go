package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/vdisk"
)

func TestAssignmentNeedsASignedGrantForThisHostAndAttempt(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	a := &agent{runtime: &runtimeDirectory{path: t.TempDir()}, config: Config{Credentials: authority.Issue(pki.RoleHost, "host-0")}, machineConfig: handoff.Config{Host: "host-0"}}
	verifyGrant := func(signer *pkitest.Authority, modify func(*vdisk.Grant)) error {
		sign, err := signer.Issue(pki.RoleController, "controller-0").GrantSigner()
		require.NoError(t, err)
		grant := vdisk.Grant{Disk: 2, Number: 3, Host: "host-0", BootID: 4, Attempt: 5, Scope: vdisk.GrantScope{VM: 1, Source: "host-1"}}
		modify(&grant)
		return a.verifyAssignment(&nodepb.Assignment{
			GrantNumber: 3, BootId: 4, AttemptId: 5, Disks: []*nodepb.DiskAssignment{{Grant: vdisk.SignToken(sign, grant)}},
			Spec: &apiv1.VmSpec{
				Id: 1, MemoryBytes: 16 << 20, Disks: []*apiv1.DiskSpec{{Id: 2, SizeBytes: 1 << 20, QueueCount: 1, QueueDepth: 1}},
				Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{
					BlockSizes: []*apiv1.BlockSizeWeight{{SizeBytes: 4096, Weight: 1}}, AccessPattern: apiv1.AccessPattern_ACCESS_PATTERN_UNIFORM,
				}},
			},
		}, "host-1")
	}
	require.NoError(t, verifyGrant(authority, func(*vdisk.Grant) {}))
	require.NoError(t, verifyGrant(authority, func(grant *vdisk.Grant) { grant.Scope = vdisk.GrantScope{} }))
	require.ErrorContains(t, verifyGrant(pkitest.NewAuthority(t), func(*vdisk.Grant) {}), "signature does not match")
	for field, modify := range map[string]func(*vdisk.Grant){
		"host":       func(grant *vdisk.Grant) { grant.Host = "host-1" },
		"VM":         func(grant *vdisk.Grant) { grant.Scope.VM++ },
		"source":     func(grant *vdisk.Grant) { grant.Scope.Source = "host-2" },
		"cold start": func(grant *vdisk.Grant) { grant.Scope.Source = "" },
		"disk":       func(grant *vdisk.Grant) { grant.Disk++ },
		"number":     func(grant *vdisk.Grant) { grant.Number++ },
		"boot":       func(grant *vdisk.Grant) { grant.BootID++ },
		"attempt":    func(grant *vdisk.Grant) { grant.Attempt++ },
	} {
		require.ErrorContains(t, verifyGrant(authority, modify), "the grant of disk 0 is", field)
	}
}
