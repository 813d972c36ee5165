package pki

import (
	"slices"
	"strings"
	"time"

	"drainless/internal/rpc/vdisk"
)

const (
	// maxSharedCountPerRole bounds the tokens for certificates that are still in the future, which all are if this machine's clock is behind.
	maxSharedCountPerRole = 256
	maxUserCount          = 10_000
	maxSerialNumberCount  = 100_000
	// Serial numbers with minRandomDigitCount hexadecimal digits resemble each other only by a typing error,
	// except in the last counterDigitCount, which a CA may increment. No two share minPartDigitCount by chance.
	minRandomDigitCount, counterDigitCount, minPartDigitCount = 24, 6, 12
)

// certificateUsage is what a controller knows of the certificates in use, for a later revocation. Its keys are normalized.
type certificateUsage struct {
	// sign is nil in any other process.
	sign vdisk.Signer
	// futureCertificates has those that were accepted before their NotBeforeUnix, so their issuer's clock is ahead.
	futureCertificates map[Identity][]CertificateID
	// sharedTimes has the NotBeforeUnix of those for which this process has made a token.
	sharedTimes map[Role][]int64
	// users has the operators and viewers that this process has accepted.
	users map[Identity]bool
	// serialNumbers has those that this process has accepted.
	serialNumbers map[string]bool
}

// RecordUsage makes the list remember the certificates that it accepts. Each future one
// gets a token, so that it outlasts a failover and a restore as a revocation does.
func (l *RevocationList) RecordUsage(sign vdisk.Signer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usage.sign, l.usage.sharedTimes, l.usage.users, l.usage.serialNumbers = sign, map[Role][]int64{}, map[Identity]bool{}, map[string]bool{}
}

func (u *certificateUsage) addFutureCertificate(identity Identity, certificate CertificateID) (isNew bool) {
	if slices.Contains(u.futureCertificates[identity], certificate) {
		return false
	}
	if u.futureCertificates == nil {
		u.futureCertificates = map[Identity][]CertificateID{}
	}
	u.futureCertificates[identity] = append(u.futureCertificates[identity], certificate)
	return true
}

// addUse reports whether certificate needs a token.
func (u *certificateUsage) addUse(identity Identity, certificate CertificateID, nowUnix int64) bool {
	if u.sign == nil || identity.Role == RoleController {
		return false
	}
	if identity.Role.IsRevokedInAnyCase() && len(u.users) < maxUserCount {
		u.users[identity] = true
	}
	if len(u.serialNumbers) < maxSerialNumberCount {
		u.serialNumbers[certificate.SerialNumber] = true
	}
	if certificate.NotBeforeUnix <= nowUnix || !u.addFutureCertificate(identity, certificate) {
		return false
	}
	times := slices.DeleteFunc(u.sharedTimes[identity.Role], func(notBeforeUnix int64) bool { return notBeforeUnix <= nowUnix })
	needsToken := len(times) < maxSharedCountPerRole
	if needsToken {
		times = append(times, certificate.NotBeforeUnix)
	}
	u.sharedTimes[identity.Role] = times
	return needsToken
}

func (l *RevocationList) recordUse(peer Identity, certificate CertificateID) {
	identity := normalizeIdentity(peer)
	l.mutex.Lock()
	sign, needsToken := l.usage.sign, l.usage.addUse(identity, certificate, time.Now().Unix())
	l.mutex.Unlock()
	if needsToken {
		_ = l.AddTokens(SignRevocation(sign, RevocationEntry{Identity: identity, FutureCertificate: new(certificate)})) // Credentials.GrantSigner has checked the key.
	}
}

// ListFutureCertificates returns the certificates of peer that a controller has accepted before their time of issue.
// A revocation by time would miss them.
func (l *RevocationList) ListFutureCertificates(peer Identity) []CertificateID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.usage.futureCertificates[normalizeIdentity(peer)])
}

// HasAccepted reports whether this process has accepted a certificate with serialNumber or, if that is
// empty, one of the operator or viewer peer. Future certificates count at every controller.
func (l *RevocationList) HasAccepted(peer Identity, serialNumber string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	peer = normalizeIdentity(peer)
	future := l.usage.futureCertificates[peer]
	if serialNumber == "" {
		return l.usage.users[peer] || len(future) > 0
	}
	return l.usage.serialNumbers[serialNumber] || slices.ContainsFunc(future, func(other CertificateID) bool { return other.SerialNumber == serialNumber })
}

// FindSimilarUser returns an operator or viewer for which user is probably a typing error. It finds none if user is known itself.
func (l *RevocationList) FindSimilarUser(user Identity) (similar Identity, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	user = normalizeIdentity(user)
	if _, isRevoked := l.byIdentity[user]; isRevoked || !user.Role.IsRevokedInAnyCase() || l.usage.users[user] || l.usage.futureCertificates[user] != nil {
		return similar, false
	}
	for other := range l.usage.users {
		if (other.Name == user.Name || other.Role == user.Role && differsByOneEdit(other.Name, user.Name)) && (!isFound || other.Name < similar.Name) {
			similar, isFound = other, true
		}
	}
	return similar, isFound
}

// FindSimilarSerialNumber returns an accepted one of which serialNumber is a truncated or mistyped copy. It finds none if serialNumber is known itself.
func (l *RevocationList) FindSimilarSerialNumber(serialNumber string) (similar string, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(serialNumber) < minPartDigitCount || l.usage.serialNumbers[serialNumber] || l.serialNumbers[serialNumber] != nil {
		return "", false
	}
	for other := range l.usage.serialNumbers {
		if len(other) < minRandomDigitCount || len(other) == len(serialNumber) && strings.HasPrefix(serialNumber, other[:len(other)-counterDigitCount]) {
			continue
		}
		if strings.HasPrefix(other, serialNumber) || strings.HasSuffix(other, serialNumber) || isOneEdit(trimCommonEnds(other, serialNumber)) {
			return other, true
		}
	}
	return "", false
}

// differsByOneEdit does not count a difference in digits alone, since numbered names are no typing errors of each other.
func differsByOneEdit(first, second string) bool {
	first, second = trimCommonEnds(first, second)
	return strings.Trim(first+second, "0123456789") != "" && isOneEdit(first, second)
}

func trimCommonEnds(first, second string) (string, string) {
	for first != "" && second != "" && first[0] == second[0] {
		first, second = first[1:], second[1:]
	}
	for first != "" && second != "" && first[len(first)-1] == second[len(second)-1] {
		first, second = first[:len(first)-1], second[:len(second)-1]
	}
	return first, second
}

// isOneEdit takes the results of trimCommonEnds. It accepts one inserted, deleted or replaced byte, and two swapped ones.
func isOneEdit(first, second string) bool {
	return max(len(first), len(second)) == 1 || len(first) == 2 && len(second) == 2 && first[0] == second[1] && first[1] == second[0]
}
