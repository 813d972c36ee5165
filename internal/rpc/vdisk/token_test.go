package vdisk

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireOnlySignedClaim checks that the real verifier accepts token only if it
// is signedToken, and that a claim which passes a verifier survives a round trip.
func requireOnlySignedClaim[C Claim](t *testing.T, key ed25519.PrivateKey, token, signedToken []byte) {
	verify := NewVerifier(key.Public().(ed25519.PublicKey))
	_, err := VerifyToken[C](verify, token)
	require.Equal(t, bytes.Equal(token, signedToken), err == nil, err)

	claim, err := VerifyToken[C](func(_, _ []byte) bool { return true }, token)
	if err != nil {
		return
	}
	// Escaping can make the canonical encoding longer than the input.
	if encoded := SignToken(NewSigner(key), claim); len(encoded) <= MaxTokenBytes {
		decoded, err := VerifyToken[C](verify, encoded)
		require.NoError(t, err)
		require.Equal(t, claim, decoded)
	}
}

func FuzzVerifyToken(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	grant := SignToken(NewSigner(key), Grant{Disk: 1, Number: 2, Host: "host-0", BootID: 3, Attempt: 4})
	config := SignToken(NewSigner(key), SegmentConfig{Disk: 1, Version: 1, Members: [ReplicaCount]Member{{Node: "store-0"}}})
	otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	for _, token := range [][]byte{
		nil, grant, config, grant[:len(grant)-1], bytes.Replace(grant, []byte(`"number":2`), []byte(`"number":3`), 1),
		append([]byte{TokenFormatVersion + 1}, grant[1:]...), SignToken(NewSigner(otherKey), Grant{Disk: 1}),
	} {
		f.Add(token)
	}
	f.Fuzz(func(t *testing.T, token []byte) {
		requireOnlySignedClaim[Grant](t, key, token, grant)
		requireOnlySignedClaim[SegmentConfig](t, key, token, config)
	})
}
