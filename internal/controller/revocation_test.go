package controller_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/backup"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// connectOperator returns a client with a new certificate, from an issuer whose clock is ahead by clockOffset.
func (c *cluster) connectOperator(name string, clockOffset time.Duration) (client *apiclient.Client, directory string) {
	directory = c.t.TempDir()
	c.authority.IssueWithClockOffset(directory, pki.RoleOperator, name, clockOffset)
	credentials, err := pki.Load(directory)
	require.NoError(c.t, err)
	client, err = apiclient.New(transport.New(credentials, nil), c.addresses)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	return client, directory
}

func (c *cluster) revokeOperator(name string) {
	require.NoError(c.t, getError(c.client.RevokeCertificates(c.ctx, &apiv1.RevokeCertificatesRequest{Role: string(pki.RoleOperator), Name: name})))
}

func TestRevocationHoldsDespiteTheIssuersClockAndSparesTheNextCertificate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	client, directory := c.connectOperator("job", time.Hour)
	listDisks := func() error { return getError(client.ListDisks(c.ctx, &apiv1.ListDisksRequest{})) }
	require.NoError(t, listDisks())
	c.revokeOperator("job")
	require.Equal(t, codes.PermissionDenied, status.Code(listDisks()))
	require.NoError(t, pki.Issue(c.authority.Directory, directory, pki.RoleOperator, "job"))
	c.waitUntil("the client uses its new certificate", func() bool { return listDisks() == nil })
}

// The cluster has never had a disk, so only the revocation makes the nodes follow its records.
func TestOperatorWhoWasRevokedAfterTheBackupGetsNoConfirmationCode(t *testing.T) {
	t.Parallel()
	testRevocationAfterTheBackup(t, startCluster(t, 1, 1))
}

func TestRevokedOperatorGetsNoConfirmationCodeIfTheNodesLinksAreSlow(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.nodeDialOptions = []grpc.DialOption{grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			time.Sleep(1200 * time.Millisecond)
			return invoke(ctx, method, request, reply, connection, options...)
		})}
	c.startNodes(1, 1)
	testRevocationAfterTheBackup(t, c)
}

func testRevocationAfterTheBackup(t *testing.T, c *cluster) {
	single, backupPath := c.controllers[0], filepath.Join(t.TempDir(), "backup")
	former, _ := c.connectOperator("former", 0)
	require.NoError(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), backupPath, false)))
	c.revokeOperator("former")
	c.waitUntil("the store nodes have the revocation", func() bool {
		return !slices.ContainsFunc(c.storeCredentials, func(store *pki.Credentials) bool { return store.GetRevocations().GetDigest() == 0 })
	})
	single.kill()
	require.NoError(t, os.RemoveAll(single.dataDirectory))
	single.arguments = append(single.arguments, "--restore-from", backupPath)
	single.start()
	c.waitUntil("the revoked operator is refused", func() bool {
		records, err := former.ReconcileCluster(c.ctx, &apiv1.ReconcileClusterRequest{})
		require.Empty(t, records.GetConfirmationCode())
		return status.Code(err) == codes.PermissionDenied
	})
	c.confirmRecords(awaitingConfirmation)
}
