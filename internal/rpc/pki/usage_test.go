package pki

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func newControllerList(t *testing.T) *RevocationList {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	list := newRevocationList(vdisk.NewVerifier(publicKey))
	list.RecordUsage(vdisk.NewSigner(privateKey))
	return list
}

func TestOnlyAnUnknownNameWithOneTypingErrorHasASimilarUser(t *testing.T) {
	list := newControllerList(t)
	for _, name := range []string{"Alice", "alicia", "job-1"} {
		require.NoError(t, list.CheckCertificate(Identity{Name: name, Role: RoleOperator}, CertificateID{}))
	}
	for name, expected := range map[string]bool{"alice": false, "alcie": true, "alic": true, "allice": true, "alise": true, "job_1": true, "job-2": false, "job-12": false, "bob": false} {
		_, isFound := list.FindSimilarUser(Identity{Name: name, Role: RoleOperator})
		require.Equal(t, expected, isFound, name)
	}
}

func TestFutureCertificatesGetABoundedNumberOfTokens(t *testing.T) {
	list := newControllerList(t)
	certificate := CertificateID{SerialNumber: "1", NotBeforeUnix: time.Now().Add(time.Hour).Unix()}
	for index := range 2 * maxSharedCountPerRole {
		identity := Identity{Name: fmt.Sprint("host-", index), Role: RoleHost}
		require.NoError(t, list.CheckCertificate(identity, certificate))
		require.NoError(t, list.CheckCertificate(identity, certificate))
		require.Len(t, list.ListFutureCertificates(identity), 1)
	}
	operator := Identity{Name: "job", Role: RoleOperator}
	require.NoError(t, list.CheckCertificate(operator, certificate))
	require.Equal(t, maxSharedCountPerRole+1, list.GetTail(0).TokenCount)
	other := newRevocationList(list.verify)
	require.NoError(t, other.AddTokens(list.GetTail(0).Tokens...))
	require.Equal(t, []CertificateID{certificate}, other.ListFutureCertificates(operator))
}

func TestOnlyAMiscopiedRandomSerialNumberHasASimilarOne(t *testing.T) {
	const random, short = "3735976a4ae963253be621e713b96969dd70ae69", "18f3a2b4c5d6e7f8"
	list := newControllerList(t)
	for _, serialNumber := range []string{random, short} {
		require.NoError(t, list.CheckCertificate(Identity{Name: "host-0", Role: RoleHost}, CertificateID{SerialNumber: serialNumber}))
	}
	for serialNumber, expected := range map[string]bool{
		random[:39]: true, random[1:]: true, random[:12]: true, random[:9] + random[10:]: true, "7335" + random[4:]: true, "3736" + random[4:]: true,
		random: false, "": false, random[:4]: false, "1234" + random[4:]: false, "19" + short[2:]: false,
		// A CA that increments its serial numbers has issued these too.
		random[:39] + "a": false, random[:35] + "1ae69": false,
	} {
		_, isFound := list.FindSimilarSerialNumber(serialNumber)
		require.Equal(t, expected, isFound, serialNumber)
	}
}

func TestOnlyAConnectionProvesThatACertificateExists(t *testing.T) {
	list := newControllerList(t)
	getOperator := func(name string) Identity { return Identity{Name: name, Role: RoleOperator} }
	require.NoError(t, list.CheckCertificate(getOperator("Alice"), CertificateID{SerialNumber: "a1"}))
	require.NoError(t, list.CheckCertificate(Identity{Name: "controller-0", Role: RoleController}, CertificateID{SerialNumber: "c0"}))
	require.NoError(t, list.AddEntries(list.usage.sign, RevocationEntry{Identity: getOperator("bob"), Revocation: Revocation{MinNotBeforeUnix: 1, SerialNumbers: []string{"b0"}}}))
	require.NoError(t, list.AddTokens(SignRevocation(list.usage.sign, RevocationEntry{Identity: getOperator("job"), FutureCertificate: &CertificateID{SerialNumber: "f0"}})))
	for name, expected := range map[string]bool{"alice": true, "ALICE": true, "job": true, "alcie": false, "bob": false} {
		require.Equal(t, expected, list.HasAccepted(getOperator(name), ""), name)
	}
	require.False(t, list.HasAccepted(Identity{Name: "alice", Role: RoleViewer}, ""))
	for serialNumber, expected := range map[string]bool{"a1": true, "f0": true, "a": false, "a2": false, "b0": false, "c0": false} {
		require.Equal(t, expected, list.HasAccepted(getOperator("job"), serialNumber), serialNumber)
	}
}
