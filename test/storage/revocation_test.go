package storage

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/knownissue"
)

func loadTransport(t *testing.T, directory string) *transport.Transport {
	credentials, err := pki.Load(directory)
	require.NoError(t, err)
	return transport.New(credentials, nil)
}

// isRefusedBy reports whether node ends a new connection of client without waiting for its first message.
func (c *testCluster) isRefusedBy(node *cluster.Node, client *transport.Transport) bool {
	conn, err := client.Dial(c.Context, node.Address, node.Role, node.Name)
	if err != nil {
		return false // The node is not listening, since a client's handshake ends before the server's check.
	}
	defer conn.Close()
	require.NoError(c.T, conn.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	for err == nil {
		_, err = conn.Read(make([]byte, 64))
	}
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func (c *testCluster) waitForRefusals(nodes []*cluster.Node, client *transport.Transport) {
	c.T.Helper()
	for _, node := range nodes {
		c.WaitUntil(node.Name+" refuses the certificate", func() bool { return c.isRefusedBy(node, client) })
	}
}

func (c *testCluster) setStorageLatency(latency time.Duration) {
	for _, store := range c.stores {
		require.NoError(c.T, store.UpdateFaults(c.Context, func(settings *fault.Settings) { settings.Storage.Latency = latency }))
	}
}

func (c *testCluster) tryCommandAs(directory string, arguments ...string) (string, error) {
	return c.TryCommand(append(arguments, "--pki-directory="+directory)...)
}

func TestRevokedOperatorIsRefusedOnOpenConnectionsAndAfterARestore(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: time.Millisecond})
	directory := filepath.Join(t.TempDir(), "alice")
	require.NoError(t, c.IssueCredentials(directory, pki.RoleOperator, "alice"))
	alice := loadTransport(t, directory)
	for _, store := range c.stores {
		require.False(t, c.isRefusedBy(store, alice))
	}
	for command, expectedError := range map[string]string{
		"operator alice":                "the certificate of this call",
		"operator ALICE":                "the certificate of this call",
		"controller controller-0":       "has the grant key",
		"operator bob --serial=unknown": "hexadecimal digits",
		"operator bob --serial=":        "--serial is empty",
		"store STORE-0":                 "but has store store-0",
		"host store-0":                  "but has store store-0",
		"operator store-0":              "but has store store-0",
		"store absent":                  "has no store absent",
		"operator alcie":                `but operator "alice" has`,
		"viewer alice":                  `but operator "alice" has`,
		"guest bob":                     `role "guest" is invalid`,
	} {
		output, err := c.tryCommandAs(directory, strings.Fields("pki revoke "+command)...)
		require.Error(t, err)
		require.Contains(t, output, expectedError)
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key"))
	require.NoError(t, err)
	serialNumber := pki.GetCertificateID(pair.Leaf).SerialNumber
	c.requireFailure("but "+serialNumber+" has", "pki", "revoke", "operator", "alice", "--serial="+serialNumber[:20])
	c.RunCommand("pki", "revoke", "operator", "alice", "--serial="+serialNumber[:20], "--force")
	c.RunCommand("pki", "revoke", "store", "absent", "--force")
	c.RunCommand("pki", "revoke", "operator", "alice", "--serial=1")
	_, err = c.tryCommandAs(directory, "disk", "list")
	require.NoError(t, err, "another certificate was revoked")
	restore := c.backUpController()

	// The import's links to the store nodes stay open, because its writes are slow.
	c.setStorageLatency(2 * time.Second)
	path, _ := c.CreateImage(128)
	importer := c.startCommand("disk", "import", "slow", path, "--pki-directory="+directory)
	c.WaitUntil("the import writes", func() bool { return c.GetStore(c.stores[0]).UsedBytes >= 1<<20 })

	c.RunCommand("pki", "revoke", "operator", "alice")
	output, err := c.tryCommandAs(directory, "disk", "list")
	require.Error(t, err)
	require.Contains(t, output, "was revoked")
	c.waitForRefusals(c.stores, alice)
	require.Error(t, importer.Wait())
	c.setStorageLatency(0)

	c.GetNode("controller-0").Kill()
	c.stores[0].Kill()
	require.NoError(t, c.stores[0].Start(c.Context))
	c.waitForRefusals(c.stores, alice)

	restore()
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.WaitUntil("the restored controller refuses the certificate", func() bool {
		output, _ := c.tryCommandAs(directory, "disk", "list")
		return strings.Contains(output, "was revoked")
	})
	require.NoError(t, c.IssueCredentials(directory, pki.RoleOperator, "alice"))
	output, err = c.tryCommandAs(directory, "disk", "list")
	require.NoError(t, err, output)
}

func TestRevokedHostLosesItsOpenConnections(t *testing.T) {
	c := startCluster(t, clusterOptions{hostCount: 2})
	c.createVM("db", "--host=host-0")
	c.WaitForRequests("db", 100)
	host, other := c.GetNode("host-0"), c.GetNode("host-1")
	stolen := loadTransport(t, host.CredentialsDirectory)
	require.False(t, c.isRefusedBy(other, stolen))

	c.RunCommand("pki", "revoke", "host", "host-0")
	c.waitForRefusals(append([]*cluster.Node{other}, c.stores...), stolen)
	c.WaitUntil("the controller refuses the host", func() bool { return c.GetStatus().RefusedNodeCount == 1 })
	require.False(t, c.GetHost(host.Name).IsConnected)
	c.WaitUntil("the host's store links have ended", func() bool {
		log, err := os.ReadFile(host.LogPath)
		return err == nil && strings.Count(string(log), "store link is down") >= 3
	})

	require.NoError(t, c.ReissueCertificate(host))
	c.WaitUntil("the host has joined with its new certificate", func() bool { return c.GetHost(host.Name).IsConnected })
	c.WaitForRequests("db", 100)
}

var exportGrantPattern = regexp.MustCompile(`msg=audit.*alice.*\bGrant(Disk|Snapshot)\b`)

func TestExportOfARevokedOperatorFailsWithTheCause(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: time.Millisecond})
	directory := filepath.Join(t.TempDir(), "alice")
	require.NoError(t, c.IssueCredentials(directory, pki.RoleOperator, "alice"))
	c.importDisk("data", 1)
	c.RunCommand("snapshot", "create", "first", "--disk=data")
	c.setStorageLatency(time.Hour)
	logPath := c.GetNode("controller-0").LogPath
	var exports sync.WaitGroup
	for _, flags := range [][]string{nil, {"--snapshot=first"}} {
		arguments := append([]string{"disk", "export", "data", filepath.Join(t.TempDir(), "export")}, flags...)
		exports.Go(func() {
			output, err := c.tryCommandAs(directory, arguments...)
			assert.Error(t, err)
			assert.Contains(t, output, "was revoked")
		})
	}
	defer exports.Wait()
	c.WaitUntil("both exports have their grants", func() bool {
		log, _ := os.ReadFile(logPath)
		return len(exportGrantPattern.FindAll(log, -1)) == 2
	})
	c.RunCommand("pki", "revoke", "operator", "alice")
}

func TestRevocationOfACertificateThatWasNeverIssuedFails(t *testing.T) {
	const notice = "No such certificate has connected"
	c := startCluster(t, clusterOptions{})
	directory := filepath.Join(t.TempDir(), "alice")
	require.NoError(t, c.IssueCredentials(directory, pki.RoleOperator, "alice"))
	output, err := c.tryCommandAs(directory, "disk", "list")
	require.NoError(t, err, output)
	output, err = c.TryCommand("pki", "revoke", "operator", "alice")
	require.NoError(t, err, output)
	require.NotContains(t, output, notice)

	var violation error
	if output, err = c.TryCommand("pki", "revoke", "operator", "nobody"); err == nil {
		require.Contains(t, output, notice)
		violation = errors.New("`pki revoke` has exited with 0, and no certificate has that name")
	}
	knownissue.ExpectFailure(t, "revocation-of-unissued-certificate-succeeds", violation)
}
