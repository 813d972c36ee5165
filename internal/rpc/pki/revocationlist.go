package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/rpc/vdisk"
)

// A revocation token is this prefix, a RevocationEntry as JSON, and the grant key's signature over both.
const revocationTokenPrefix = "drainless revocation 1\n"

// ErrRevoked marks the refusal of a revoked certificate.
var ErrRevoked = errors.New("was revoked")

// RevocationEntry revokes the earlier certificates of one Identity, and its serial numbers whatever their Identity.
type RevocationEntry struct {
	Identity   Identity
	Revocation Revocation
	// FutureCertificate, if not nil, is one that a controller has accepted before its time of issue. It revokes nothing.
	FutureCertificate *CertificateID `json:",omitempty"`
}

// Contains reports whether a RevocationList with e refuses the certificate of peer.
func (e RevocationEntry) Contains(peer Identity, certificate CertificateID) bool {
	return normalizeIdentity(peer) == normalizeIdentity(e.Identity) && e.Revocation.Contains(certificate) ||
		peer.Role != RoleController && certificate.isListedIn(e.Revocation.SerialNumbers)
}

// IsRevokedInAnyCase reports whether a revocation matches the role's names case-insensitively.
// Two hosts or store nodes can differ only in case, and the removal of one must not exclude the other.
func (r Role) IsRevokedInAnyCase() bool { return r == RoleOperator || r == RoleViewer }

func normalizeIdentity(identity Identity) Identity {
	if identity.Role.IsRevokedInAnyCase() {
		identity.Name = strings.ToLower(identity.Name)
	}
	return identity
}

// SignRevocation returns the token of entry. Equal entries give equal tokens.
func SignRevocation(sign vdisk.Signer, entry RevocationEntry) []byte {
	payload, _ := json.Marshal(entry) // It has only strings and integers.
	message := append([]byte(revocationTokenPrefix), payload...)
	return append(message, sign(message)...)
}

// RevocationList is the signed revocations that a process knows. It only grows, so
// the lists of two processes merge in any order. It is safe for concurrent use.
type RevocationList struct {
	verify vdisk.Verifier
	// id tells this list's order from that of every other process.
	id uint64

	mutex sync.Mutex
	// entries[i] is the content of tokens[i].
	tokens  [][]byte
	entries []RevocationEntry
	hashes  map[[sha256.Size]byte]bool
	digest  uint64
	// byIdentity has only the times of the entries.
	byIdentity map[Identity]Revocation
	// serialNumbers has those of all entries, by their form without a CA.
	serialNumbers map[string][]string
	usage         certificateUsage
	watchers      map[*revocationWatcher]struct{}
	// path is empty without OpenFile.
	path      string
	saveMutex sync.Mutex
}

type revocationWatcher struct {
	peer        Identity
	certificate CertificateID
	onRevoked   func()
}

// RevocationTail is the end of a RevocationList.
type RevocationTail struct {
	Tokens  [][]byte
	Entries []RevocationEntry
	// ListID, TokenCount and Digest describe the whole list.
	ListID, Digest uint64
	TokenCount     int
}

func newRevocationList(verify vdisk.Verifier) *RevocationList {
	return &RevocationList{
		verify: verify, id: rand.Uint64(), serialNumbers: map[string][]string{},
		hashes: map[[sha256.Size]byte]bool{}, byIdentity: map[Identity]Revocation{}, watchers: map[*revocationWatcher]struct{}{},
	}
}

// GetDigest is equal for lists with the same tokens, and zero for an empty one.
func (l *RevocationList) GetDigest() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.digest
}

// GetTail returns the list from index offset on. Its slices must not be modified.
func (l *RevocationList) GetTail(offset int) RevocationTail {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset = min(offset, len(l.tokens))
	return RevocationTail{Tokens: l.tokens[offset:], Entries: l.entries[offset:], ListID: l.id, Digest: l.digest, TokenCount: len(l.tokens)}
}

// AddTokens adds each valid token, ends the connections that it revokes, and returns the error of the last invalid one.
func (l *RevocationList) AddTokens(tokens ...[]byte) (err error) {
	hasAdded := false
	for _, token := range tokens {
		isNew, tokenErr := l.addToken(token)
		if hasAdded = hasAdded || isNew; tokenErr != nil {
			err = tokenErr
		}
	}
	if hasAdded {
		for _, revoked := range l.takeRevokedWatchers() {
			revoked.onRevoked()
		}
		go l.saveFile()
	}
	return err
}

func (l *RevocationList) addToken(token []byte) (isNew bool, err error) {
	hash := sha256.Sum256(token)
	l.mutex.Lock()
	isKnown := l.hashes[hash]
	l.mutex.Unlock()
	if isKnown {
		return false, nil
	}
	messageBytes := len(token) - ed25519.SignatureSize
	if messageBytes < len(revocationTokenPrefix) || !bytes.HasPrefix(token, []byte(revocationTokenPrefix)) || !l.verify(token[:messageBytes], token[messageBytes:]) {
		return false, errors.New("a revocation has an unknown format, or no signature of the cluster's grant key")
	}
	var entry RevocationEntry
	if err := json.Unmarshal(token[len(revocationTokenPrefix):messageBytes], &entry); err != nil {
		return false, fmt.Errorf("decode a revocation: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hashes[hash] {
		return false, nil
	}
	l.hashes[hash], l.digest = true, l.digest+binary.LittleEndian.Uint64(hash[:])
	l.tokens, l.entries = append(l.tokens, token), append(l.entries, entry)
	identity := normalizeIdentity(entry.Identity)
	if entry.FutureCertificate != nil {
		l.usage.addFutureCertificate(identity, *entry.FutureCertificate)
		return true, nil
	}
	l.byIdentity[identity], _ = l.byIdentity[identity].Merge(Revocation{MinNotBeforeUnix: entry.Revocation.MinNotBeforeUnix})
	for _, scoped := range entry.Revocation.SerialNumbers {
		if serialNumber, _, _ := strings.Cut(scoped, authoritySeparator); !slices.Contains(l.serialNumbers[serialNumber], scoped) {
			l.serialNumbers[serialNumber] = append(l.serialNumbers[serialNumber], scoped)
		}
	}
	return true, nil
}

// AddEntries signs and adds what the list lacks of entries. Each time and each serial number
// gets its own token, so that the list grows only with the number of revocations.
func (l *RevocationList) AddEntries(sign vdisk.Signer, entries ...RevocationEntry) error {
	var tokens [][]byte
	for _, entry := range l.splitMissingEntries(entries) {
		tokens = append(tokens, SignRevocation(sign, entry))
	}
	return l.AddTokens(tokens...)
}

func (l *RevocationList) splitMissingEntries(entries []RevocationEntry) (missing []RevocationEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range entries {
		if minNotBefore := entry.Revocation.MinNotBeforeUnix; minNotBefore > l.byIdentity[normalizeIdentity(entry.Identity)].MinNotBeforeUnix {
			missing = append(missing, RevocationEntry{Identity: entry.Identity, Revocation: Revocation{MinNotBeforeUnix: minNotBefore}})
		}
		for _, scoped := range entry.Revocation.SerialNumbers {
			if serialNumber, _, _ := strings.Cut(scoped, authoritySeparator); !slices.Contains(l.serialNumbers[serialNumber], scoped) {
				missing = append(missing, RevocationEntry{Identity: entry.Identity, Revocation: Revocation{SerialNumbers: []string{scoped}}})
			}
		}
	}
	return missing
}

func (l *RevocationList) takeRevokedWatchers() (revoked []*revocationWatcher) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for watcher := range l.watchers {
		if l.checkLocked(watcher.peer, watcher.certificate) != nil {
			revoked = append(revoked, watcher)
			delete(l.watchers, watcher)
		}
	}
	return revoked
}

// CheckCertificate returns an ErrRevoked if the list has the certificate of peer.
func (l *RevocationList) CheckCertificate(peer Identity, certificate CertificateID) error {
	l.mutex.Lock()
	err := l.checkLocked(peer, certificate)
	l.mutex.Unlock()
	if err == nil {
		l.recordUse(peer, certificate)
	}
	return err
}

func (l *RevocationList) checkLocked(peer Identity, certificate CertificateID) error {
	identity := normalizeIdentity(peer)
	revocation, exists := l.byIdentity[identity]
	if exists && revocation.Contains(certificate) || peer.Role != RoleController && certificate.isListedIn(l.serialNumbers[certificate.SerialNumber]) {
		return fmt.Errorf("certificate %s of %s %w; %s", certificate.SerialNumber, peer, ErrRevoked, revocation.DescribeRemedy(certificate))
	}
	return nil
}

// WatchCertificate is CheckCertificate. Without an error, it calls onRevoked if the certificate is revoked before stop is called.
func (l *RevocationList) WatchCertificate(peer Identity, certificate CertificateID, onRevoked func()) (stop func(), err error) {
	defer func() {
		if err == nil {
			l.recordUse(peer, certificate)
		}
	}()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkLocked(peer, certificate); err != nil {
		return func() {}, err
	}
	watcher := &revocationWatcher{peer: peer, certificate: certificate, onRevoked: onRevoked}
	l.watchers[watcher] = struct{}{}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.watchers, watcher)
	}, nil
}

// OpenFile adds the tokens at path, and keeps the list there from now on. The list
// remains usable after an error, and the controllers fill it again.
func (l *RevocationList) OpenFile(path string) error {
	var tokens [][]byte
	contents, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(contents, &tokens)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, token := range tokens {
		_, tokenErr := l.addToken(token)
		err = errors.Join(err, tokenErr)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.path = path
	return err
}

func (l *RevocationList) saveFile() {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	l.mutex.Lock()
	path, tokens := l.path, l.tokens
	l.mutex.Unlock()
	if path == "" {
		return
	}
	contents, _ := json.Marshal(tokens) // It has only bytes.
	if err := atomicfile.ReplaceDurably(path, atomicfile.WriteBytes(contents)); err != nil {
		slog.Warn("cannot save the revoked certificates, so a restart must get them from a controller", "error", err)
	}
}
