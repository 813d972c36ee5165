package pki

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRevocationContainsOnlyEarlierCertificates(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	// Another authority may not backdate its certificates.
	for _, backdating := range []time.Duration{maxClockSkew, 0} {
		issueCertificate := func(serialNumber string, age time.Duration) CertificateID {
			return CertificateID{SerialNumber: serialNumber, NotBeforeUnix: now.Add(-age - backdating).Unix()}
		}
		for _, age := range []time.Duration{0, time.Hour} {
			lastUsed := issueCertificate("b", age)
			revocation := Revocation{}.Extend(lastUsed, now)
			require.True(t, revocation.Contains(lastUsed))
			require.True(t, revocation.Contains(issueCertificate("a", age+time.Second)))
			require.True(t, revocation.Contains(CertificateID{}))
			replacement := issueCertificate("c", 0)
			require.False(t, revocation.Contains(replacement))

			revocation = revocation.Extend(replacement, now.Add(-time.Minute))
			require.True(t, revocation.Contains(lastUsed))
			require.True(t, revocation.Contains(replacement))
		}
	}
}
