package leader_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/etcd"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

func TestLeaderRecordsMoreRevocationsThanOneTransactionHolds(t *testing.T) {
	t.Parallel()
	const entryCount = etcd.MaxBatchChanges + 400
	credentials := pkitest.NewAuthority(t).Issue(pki.RoleController, "controller")
	sign, err := credentials.GrantSigner()
	require.NoError(t, err)
	var entries []pki.RevocationEntry
	for index := range entryCount {
		entries = append(entries, pki.RevocationEntry{Identity: pki.Identity{Role: pki.RoleHost, Name: fmt.Sprint("host-", index)}, Revocation: pki.Revocation{MinNotBeforeUnix: 1}})
	}
	require.NoError(t, credentials.GetRevocations().AddEntries(sign, entries...))
	current := electLeader(t)
	current.ShareRevocations(credentials.GetRevocations(), sign)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		ended <- current.Run(ctx, core.Config{Random: rand.New(rand.NewPCG(1, 1)), Logger: logger, Features: []feature.Feature{feature.Records4}}, nil, func() {})
	}()
	for writeCount := uint64(0); writeCount < entryCount; {
		select {
		case err := <-ended:
			require.FailNow(t, "the term has ended", "after %d writes: %v", writeCount, err)
		case <-time.After(10 * time.Millisecond):
			current.Inspect(func(_ *core.Core, status *apiv1.ClusterStatus) { writeCount = status.EtcdWriteCount })
		}
	}
	cancel()
	require.ErrorIs(t, <-ended, context.Canceled)
}
