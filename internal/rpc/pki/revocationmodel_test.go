package pki

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

// Two CAs issue the same serial numbers. Each list takes the revocations in its own order, as after a restore.
func TestRevokedSerialNumbersMatchASetUnderSeveralAuthorities(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	const serialCount = 12
	authorities, identity := []string{"aa", "bb"}, Identity{Name: "job", Role: RoleOperator}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		list, restored := newRevocationList(vdisk.NewVerifier(publicKey)), newRevocationList(vdisk.NewVerifier(publicKey))
		var recorded Revocation
		expected := map[CertificateID]bool{}
		for range serialCount {
			serialNumber, trusted := fmt.Sprintf("%x", random.IntN(serialCount)), [][]string{authorities[:1], authorities[1:], authorities}[random.IntN(3)]
			for _, id := range trusted {
				expected[CertificateID{SerialNumber: serialNumber, AuthorityIDs: id}] = true
			}
			recorded, _ = recorded.Merge(Revocation{SerialNumbers: ScopeSerialNumber(serialNumber, trusted)})
			require.NoError(t, list.AddEntries(vdisk.NewSigner(privateKey), RevocationEntry{Identity: identity, Revocation: recorded}))
		}
		tail := list.GetTail(0)
		require.Len(t, tail.Entries, len(expected), "seed %d: each revocation has one token", seed)
		for _, index := range random.Perm(tail.TokenCount) {
			require.Len(t, tail.Entries[index].Revocation.SerialNumbers, 1)
			require.NoError(t, restored.AddTokens(tail.Tokens[index]))
		}
		for serialNumber := range serialCount {
			for _, id := range authorities {
				certificate := CertificateID{SerialNumber: fmt.Sprintf("%x", serialNumber), AuthorityIDs: id}
				require.Equal(t, expected[certificate], restored.CheckCertificate(Identity{Name: "host", Role: RoleHost}, certificate) != nil, "seed %d: %+v", seed, certificate)
				if certificate.AuthorityIDs = ""; expected[CertificateID{SerialNumber: certificate.SerialNumber, AuthorityIDs: id}] {
					require.Error(t, restored.CheckCertificate(identity, certificate), "a certificate of an unknown CA")
				}
			}
		}
	}
}

func TestRefusalOfABackdatedCertificateNamesBothTimes(t *testing.T) {
	remedy := Revocation{MinNotBeforeUnix: 1_800_000_300}.DescribeRemedy(CertificateID{NotBeforeUnix: 1_800_000_000})
	require.Contains(t, remedy, "begins at 2027-01-15T08:00:00Z, before the revocation at 2027-01-15T08:05:00Z")
}
