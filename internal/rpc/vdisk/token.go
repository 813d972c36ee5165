package vdisk

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
)

// Grant authorizes one boot of one host to take epochs on a disk.
type Grant struct {
	Disk   ID     `json:"disk"`
	Number uint32 `json:"number"`
	Host   string `json:"host"`
	BootID uint64 `json:"boot_id"`
	// Attempt is the random id of the handoff attempt or cold start. It tells a
	// repeated registration from a different grant that has the same Number.
	Attempt uint64 `json:"attempt"`
	// Scope is zero for an operator's grant, and from a controller that predates it.
	Scope GrantScope `json:"scope,omitzero"`
	// Snapshot makes it a grant to read that snapshot, which is ready, and nothing else. Number is zero then.
	Snapshot SnapshotID `json:"snapshot,omitzero"`
}

// GrantScope limits what a host accepts a grant for. Only that host checks it, so a
// reader of version 1, which ignores it, misreads nothing.
type GrantScope struct {
	VM uint64 `json:"vm"`
	// Source is the host that may hand the VM over. It is empty for a cold start.
	Source string `json:"source,omitempty"`
}

// Claim is a statement that a controller signs.
type Claim interface {
	Grant | SegmentConfig
	getKind() byte
	getFormatVersion() byte
}

func (Grant) getKind() byte         { return 'G' }
func (SegmentConfig) getKind() byte { return 'S' }

func (Grant) getFormatVersion() byte { return minTokenFormatVersion }

// getFormatVersion makes a reader of version 1, which ignores unknown fields,
// refuse the configurations that it would misread.
func (c SegmentConfig) getFormatVersion() byte {
	switch {
	case c.RecoveryUnixMs != 0:
		return TokenFormatVersion
	case c.StripeBytes != 0 || c.GrownBytes != 0:
		return layoutTokenFormatVersion
	case c.IsJoint() || c.RecoveryGrant != 0:
		return jointTokenFormatVersion
	}
	return minTokenFormatVersion
}

// A token is the format version, the claim kind, the claim as JSON, and an
// Ed25519 signature over those three.
const (
	// TokenFormatVersion is the highest version of signed grants and segment
	// configurations. A token has the lowest version that has all of its fields.
	TokenFormatVersion       = 4
	layoutTokenFormatVersion = 3
	jointTokenFormatVersion  = 2
	minTokenFormatVersion    = 1
	tokenHeaderBytes         = 2
	// MaxTokenBytes is the size above which a token is refused.
	MaxTokenBytes = 4096
)

// Signer returns the ed25519.SignatureSize bytes that authenticate message.
type Signer func(message []byte) []byte

// Verifier reports whether signature authenticates message.
type Verifier func(message, signature []byte) bool

// NewSigner returns a Signer for the cluster's grant key.
func NewSigner(key ed25519.PrivateKey) Signer {
	return func(message []byte) []byte { return ed25519.Sign(key, message) }
}

// NewVerifier returns a Verifier for the cluster's grant key.
func NewVerifier(key ed25519.PublicKey) Verifier {
	return func(message, signature []byte) bool { return ed25519.Verify(key, message, signature) }
}

// SignToken encodes and signs claim. Equal claims give equal tokens.
func SignToken[C Claim](sign Signer, claim C) []byte {
	payload, err := json.Marshal(claim)
	if err != nil {
		panic(err) // Claims contain only strings and integers.
	}
	message := append([]byte{claim.getFormatVersion(), claim.getKind()}, payload...)
	return append(message, sign(message)...)
}

// HasClaim reports whether token is that of claim, apart from its signature.
func HasClaim[C Claim](token []byte, claim C) bool {
	message := SignToken(func([]byte) []byte { return nil }, claim)
	return len(token) == len(message)+ed25519.SignatureSize && bytes.HasPrefix(token, message)
}

// VerifyToken checks the signature of token and returns its claim. It refuses
// a claim with an unknown field.
func VerifyToken[C Claim](verify Verifier, token []byte) (C, error) {
	var claim C
	messageBytes := len(token) - ed25519.SignatureSize
	switch {
	case messageBytes < tokenHeaderBytes || len(token) > MaxTokenBytes:
		return claim, fmt.Errorf("token has an invalid length of %d bytes", len(token))
	case token[0] < minTokenFormatVersion || token[0] > TokenFormatVersion:
		return claim, fmt.Errorf("token has format version %d, expected %d to %d", token[0], minTokenFormatVersion, TokenFormatVersion)
	case token[1] != claim.getKind():
		return claim, fmt.Errorf("token has kind %q, expected %q", token[1], claim.getKind())
	case !verify(token[:messageBytes], token[messageBytes:]):
		return claim, errors.New("token signature does not match the cluster's grant key")
	}
	decoder := json.NewDecoder(bytes.NewReader(token[tokenHeaderBytes:messageBytes]))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&claim); err != nil {
		return claim, fmt.Errorf("decode token: %w", err)
	}
	return claim, nil
}
