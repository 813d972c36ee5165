package vdisk

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
)

// ReplicaCount is the number of members of a segment, and Quorum the number
// whose answers decide a request.
const (
	ReplicaCount = 3
	Quorum       = 2
)

// MaxSegmentCount bounds the segments of one disk, so that the cost of a fence
// does not grow with the size of the disk.
const MaxSegmentCount = 64

// Grant authorizes one boot of one host to take epochs on a disk.
type Grant struct {
	Disk   ID     `json:"disk"`
	Number uint32 `json:"number"`
	Host   string `json:"host"`
	BootID uint64 `json:"boot_id"`
	// Attempt is the random id of the handoff attempt or cold start. It tells a
	// repeated registration from a different grant that has the same Number.
	Attempt uint64 `json:"attempt"`
}

// Member is one replica of a segment.
type Member struct {
	Node    string `json:"node"`
	Address string `json:"address"`
	// Incarnation identifies the contents of the node's disk. A node that was
	// wiped or rolled back has a new one, so older configurations do not name it.
	Incarnation uint64 `json:"incarnation"`
	// JoinedVersion is the configuration version that added the member. A member
	// that joined after version 1 must rebuild before it votes.
	JoinedVersion uint32 `json:"joined_version"`
}

// SegmentConfig is one version of the membership of one segment.
type SegmentConfig struct {
	Disk         ID                   `json:"disk"`
	DiskBytes    uint64               `json:"disk_bytes"`
	SegmentBytes uint64               `json:"segment_bytes"`
	Index        uint32               `json:"index"`
	Version      uint32               `json:"version"`
	Members      [ReplicaCount]Member `json:"members"`
	// Retired is the member that version RetiredVersion replaced. It does not vote,
	// but the member that joined in that version may rebuild from it. Both are zero
	// unless another member was lost before that rebuild finished.
	Retired        Member `json:"retired,omitzero"`
	RetiredVersion uint32 `json:"retired_version,omitzero"`
}

// Claim is a statement that a controller signs.
type Claim interface {
	Grant | SegmentConfig
	getKind() byte
}

func (Grant) getKind() byte         { return 'G' }
func (SegmentConfig) getKind() byte { return 'S' }

// A token is the format version, the claim kind, the claim as JSON, and an
// Ed25519 signature over those three.
const (
	// TokenFormatVersion is the version of signed grants and segment configurations.
	TokenFormatVersion = 1
	tokenHeaderBytes   = 2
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
	message := append([]byte{TokenFormatVersion, claim.getKind()}, payload...)
	return append(message, sign(message)...)
}

// VerifyToken checks the signature of token and returns its claim.
func VerifyToken[C Claim](verify Verifier, token []byte) (C, error) {
	var claim C
	messageBytes := len(token) - ed25519.SignatureSize
	switch {
	case messageBytes < tokenHeaderBytes || len(token) > MaxTokenBytes:
		return claim, fmt.Errorf("token has an invalid length of %d bytes", len(token))
	case token[0] != TokenFormatVersion:
		return claim, fmt.Errorf("token has format version %d, expected %d", token[0], TokenFormatVersion)
	case token[1] != claim.getKind():
		return claim, fmt.Errorf("token has kind %q, expected %q", token[1], claim.getKind())
	case !verify(token[:messageBytes], token[messageBytes:]):
		return claim, errors.New("token signature does not match the cluster's grant key")
	}
	if err := json.Unmarshal(token[tokenHeaderBytes:messageBytes], &claim); err != nil {
		return claim, fmt.Errorf("decode token: %w", err)
	}
	return claim, nil
}
