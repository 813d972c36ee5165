package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"drainless/internal/rpc/vdisk"
)

// reloadInterval is the minimum time between two checks for changed files.
const reloadInterval = time.Second

// Credentials are the keys of one node. A changed certificate, key or CA file
// takes effect for new connections within a second. It is safe for concurrent use.
type Credentials struct {
	directory      string
	identity       Identity
	grantPublicKey ed25519.PublicKey
	revocations    *RevocationList

	mutex      sync.Mutex
	material   *tlsMaterial
	fileStamps fileStamps
	checkTime  time.Time
}

// tlsMaterial is one consistent version of the TLS files.
type tlsMaterial struct {
	certificates  []tls.Certificate
	authorities   *x509.CertPool
	authorityPEM  []byte
	expiryTime    time.Time
	certificateID CertificateID
	// intermediates are the CAs between the certificate and its anchor.
	intermediates []*x509.Certificate
}

type fileStamps [3]struct{ modifiedUnixNanoseconds, sizeBytes int64 }

// Load reads the credentials that Issue wrote to directory.
func Load(directory string) (*Credentials, error) {
	c := &Credentials{directory: directory, checkTime: time.Now()}
	c.fileStamps = c.readFileStamps()
	var err error
	if c.material, c.identity, err = c.readMaterial(); err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	c.grantPublicKey, err = readKey[ed25519.PublicKey](filepath.Join(directory, grantPublicKeyFile), x509.ParsePKIXPublicKey)
	if err != nil {
		return nil, fmt.Errorf("load the public grant key: %w", err)
	}
	c.revocations = newRevocationList(c.GrantVerifier())
	return c, nil
}

// GetRevocations returns the revoked certificates that this process knows.
func (c *Credentials) GetRevocations() *RevocationList { return c.revocations }

// Identity returns the name and role in the node's certificate.
func (c *Credentials) Identity() Identity { return c.identity }

// GetExpiryTime returns when the first certificate of the current chain expires.
func (c *Credentials) GetExpiryTime() time.Time { return c.getMaterial().expiryTime }

// AuthorityPath returns the path of the CA certificate.
func (c *Credentials) AuthorityPath() string {
	return filepath.Join(c.directory, authorityCertificateFile)
}

// CertificatePath returns the path of the node's certificate.
func (c *Credentials) CertificatePath() string { return filepath.Join(c.directory, certificateFile) }

// KeyPath returns the path of the node's private key.
func (c *Credentials) KeyPath() string { return filepath.Join(c.directory, keyFile) }

// EncodeKeyPair returns the newest valid certificate chain and its key, in PEM.
func (c *Credentials) EncodeKeyPair() ([]byte, error) {
	pair := c.getMaterial().certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	var contents []byte
	for _, der := range pair.Certificate {
		contents = append(contents, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return append(contents, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), err
}

// GrantVerifier returns the verifier of the tokens that controllers sign.
func (c *Credentials) GrantVerifier() vdisk.Verifier { return vdisk.NewVerifier(c.grantPublicKey) }

// GetGrantPublicKey identifies the cluster, since a rotation of the CA keeps it.
func (c *Credentials) GetGrantPublicKey() ed25519.PublicKey { return c.grantPublicKey }

// CheckOwnRevocation returns an ErrRevoked if this process knows that its own certificate is revoked.
func (c *Credentials) CheckOwnRevocation() error {
	return c.revocations.CheckCertificate(c.identity, c.getMaterial().certificateID)
}

// GrantSigner returns the signer of tokens. Only a controller has its key.
func (c *Credentials) GrantSigner() (vdisk.Signer, error) {
	path := filepath.Join(c.directory, grantPrivateKeyFile)
	key, err := readKey[ed25519.PrivateKey](path, x509.ParsePKCS8PrivateKey)
	if err == nil {
		err = checkPrivate(path)
	}
	if err != nil {
		return nil, fmt.Errorf("load the private grant key of %s: %w", c.identity, err)
	}
	if !c.grantPublicKey.Equal(key.Public()) {
		return nil, fmt.Errorf("%s does not match %s", path, grantPublicKeyFile)
	}
	return vdisk.NewSigner(key), nil
}

// NewServerTLSConfig returns a configuration that accepts only clients with
// one of allowedRoles.
func (c *Credentials) NewServerTLSConfig(allowedRoles ...Role) *tls.Config {
	outer := &tls.Config{MinVersion: tls.VersionTLS13}
	outer.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := c.newTLSConfig(func(peer Identity) error {
			if !slices.Contains(allowedRoles, peer.Role) {
				return fmt.Errorf("peer is %s, expected one of the roles %v", peer, allowedRoles)
			}
			return nil
		})
		config.NextProtos = outer.NextProtos
		return config, nil
	}
	return outer
}

// NewClientTLSConfig returns the configuration for one connection to a server
// with role and, unless it is empty, name.
func (c *Credentials) NewClientTLSConfig(role Role, name string) *tls.Config {
	config := c.newTLSConfig(func(peer Identity) error {
		if expected := (Identity{Name: name, Role: role}); name != "" && peer != expected {
			return fmt.Errorf("peer is %s, expected %s", peer, expected)
		}
		return nil
	})
	config.ServerName = role.GetServerName()
	return config
}

// GetClientCertificate implements that field of tls.Config, for a configuration that outlives a renewal.
func (c *Credentials) GetClientCertificate(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	return &c.getMaterial().certificates[0], nil
}

func (c *Credentials) newTLSConfig(verifyPeer func(Identity) error) *tls.Config {
	material := c.getMaterial()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: material.certificates,
		RootCAs:      material.authorities,
		ClientCAs:    material.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Every handoff has a handshake, usually with a new peer, so tickets are
		// rarely used and the key exchange is the cheapest one. Python's gRPC offers only P-256.
		SessionTicketsDisabled:      true,
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256},
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := ParseIdentity(state.PeerCertificates[0])
			if err != nil {
				return err
			}
			return verifyPeer(peer)
		},
	}
}

// getMaterial returns the newest valid version of the TLS files.
func (c *Credentials) getMaterial() *tlsMaterial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.checkTime) < reloadInterval {
		return c.material
	}
	c.checkTime = time.Now()
	stamps := c.readFileStamps()
	if stamps == c.fileStamps {
		return c.material
	}
	material, identity, err := c.readMaterial()
	if err == nil && identity != c.identity {
		err = fmt.Errorf("certificate names %s, expected %s", identity, c.identity)
	}
	if err != nil {
		slog.Warn("keeping the previous certificate", "directory", c.directory, "error", err)
		return c.material
	}
	c.material, c.fileStamps = material, stamps
	return material
}

func (c *Credentials) readFileStamps() (stamps fileStamps) {
	for index, path := range []string{c.AuthorityPath(), c.CertificatePath(), c.KeyPath()} {
		if info, err := os.Stat(path); err == nil {
			stamps[index].modifiedUnixNanoseconds, stamps[index].sizeBytes = info.ModTime().UnixNano(), info.Size()
		}
	}
	return stamps
}

func (c *Credentials) readMaterial() (*tlsMaterial, Identity, error) {
	certificate, err := tls.LoadX509KeyPair(c.CertificatePath(), c.KeyPath())
	if err == nil {
		err = checkPrivate(c.KeyPath())
	}
	if err != nil {
		return nil, Identity{}, err
	}
	authorityPEM, err := os.ReadFile(c.AuthorityPath())
	if err != nil {
		return nil, Identity{}, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, Identity{}, errors.New(authorityCertificateFile + " contains no certificate")
	}
	intermediates := x509.NewCertPool()
	for _, der := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, Identity{}, fmt.Errorf("parse %s: %w", certificateFile, err)
		}
		intermediates.AddCert(intermediate)
	}
	var chains [][]*x509.Certificate
	// Verify accepts any one of its key usages, and a node needs both.
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} {
		options := x509.VerifyOptions{Roots: authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		if chains, err = certificate.Leaf.Verify(options); err != nil {
			return nil, Identity{}, fmt.Errorf("verify %s against %s for %s: %w", certificateFile, authorityCertificateFile, usage, err)
		}
	}
	expiryTime := slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	identity, err := ParseIdentity(certificate.Leaf)
	return &tlsMaterial{
		certificates: []tls.Certificate{certificate}, authorities: authorities, authorityPEM: authorityPEM,
		expiryTime: expiryTime, certificateID: GetCertificateID(certificate.Leaf, chains...), intermediates: chains[0][1:max(1, len(chains[0])-1)],
	}, identity, err
}
