package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/pki"
)

func TestRemovalRevokesTheNewestCertificateDespiteAClockThatIsAhead(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	newest := pki.CertificateID{SerialNumber: "2", NotBeforeUnix: c.World.Now().Unix() + 2000}
	older := pki.CertificateID{SerialNumber: "1", NotBeforeUnix: newest.NotBeforeUnix - 1000}
	c.Term.Apply(func(leader *core.Core) {
		leader.RecordHostCertificate("host-0", newest)
		leader.RecordHostCertificate("host-0", older)
	})
	c.Hosts[0].PowerOff()
	c.Sleep(coretest.ReconnectDelay)
	c.ConfirmDown(c.Hosts[0])
	c.RemoveHost("host-0")
	c.RestartController(0)
	c.Sleep(coretest.ReconnectDelay)
	for _, certificate := range []pki.CertificateID{newest, older} {
		require.Error(t, c.Term.Core.Machines.GetRevocations().CheckCertificate(pki.Identity{Role: pki.RoleHost, Name: "host-0"}, certificate))
	}
}
