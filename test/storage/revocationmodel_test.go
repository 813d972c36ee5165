package storage

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"math/big"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/cluster"
)

var revocationSeedCount = flag.Uint64("revocation-seeds", 3, "number of seeds of TestRandomRevocationsMatchASet, from -seed on")

const revocationStepCount = 10

// modelCertificate is one of an operator. Each CA counts its serial numbers from 1, so they collide.
type modelCertificate struct {
	name         string
	serialNumber int64
	clockOffset  time.Duration
	transport    *transport.Transport
	isRevoked    bool
}

type revocationModel struct {
	*testCluster
	random      *mathrand.Rand
	controller  *cluster.Node
	authorities []*pkitest.Authority
	issuedCount map[*pkitest.Authority]int64
	// certificates have all connected once. revokedSerials applies to both CAs, and also to later certificates.
	certificates   []*modelCertificate
	revokedNames   map[string]bool
	revokedSerials map[int64]bool
	restore        func()
}

func appendFile(t *testing.T, path, sourcePath string) {
	contents, err := os.ReadFile(path)
	added, sourceErr := os.ReadFile(sourcePath)
	require.NoError(t, errors.Join(err, sourceErr))
	require.NoError(t, os.WriteFile(path+".new", append(contents, added...), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

// addAuthority makes every node trust another CA.
func (m *revocationModel) addAuthority() {
	authority := pkitest.NewAuthority(m.T)
	for _, node := range m.Nodes {
		appendFile(m.T, filepath.Join(node.CredentialsDirectory, "ca.crt"), filepath.Join(authority.Directory, "ca.crt"))
	}
	m.authorities = append(m.authorities, authority)
}

func (m *revocationModel) issueCertificate() {
	authority := m.authorities[m.random.IntN(len(m.authorities))]
	m.issuedCount[authority]++
	c := &modelCertificate{name: []string{"backup", "deploy", "monitor"}[m.random.IntN(3)], serialNumber: m.issuedCount[authority]}
	// A certificate whose clock precedes a revocation of its name is refused, since nothing tells it from one that was issued then.
	if c.clockOffset = time.Duration(m.random.IntN(3)-1) * time.Hour; c.clockOffset < 0 && m.revokedNames[c.name] {
		c.clockOffset = time.Hour
	}
	directory := m.T.TempDir()
	require.NoError(m.T, m.IssueCredentials(directory, pki.RoleOperator, c.name))
	appendFile(m.T, filepath.Join(directory, "ca.crt"), filepath.Join(authority.Directory, "ca.crt"))
	issuer, err := tls.LoadX509KeyPair(filepath.Join(authority.Directory, "ca.crt"), filepath.Join(authority.Directory, "ca.key"))
	require.NoError(m.T, err)
	issued, err := tls.LoadX509KeyPair(filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key"))
	require.NoError(m.T, err)
	issued.Leaf.NotBefore, issued.Leaf.SerialNumber = issued.Leaf.NotBefore.Add(c.clockOffset), big.NewInt(c.serialNumber)
	encoded, err := x509.CreateCertificate(rand.Reader, issued.Leaf, issuer.Leaf, issued.Leaf.PublicKey, issuer.PrivateKey)
	require.NoError(m.T, err)
	require.NoError(m.T, os.WriteFile(filepath.Join(directory, "node.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	c.transport, c.isRevoked, m.certificates = loadTransport(m.T, directory), m.revokedSerials[c.serialNumber], append(m.certificates, c)
	m.T.Logf("issued %d of CA %d to %s with a clock offset of %s", c.serialNumber, slices.Index(m.authorities, authority), c.name, c.clockOffset)
	m.checkCertificate(c)
}

func (m *revocationModel) checkCertificate(c *modelCertificate) {
	client, err := apiclient.New(c.transport, m.Plan.GetControllerAddresses())
	require.NoError(m.T, err)
	defer client.Close()
	expectedCode := codes.OK
	if c.isRevoked {
		expectedCode = codes.PermissionDenied
	}
	_, err = client.ListDisks(m.Context, &apiv1.ListDisksRequest{})
	require.Equal(m.T, expectedCode, status.Code(err), "certificate %d of %s: %v", c.serialNumber, c.name, err)
}

// revokeCertificates checks what the command has revoked at once. It uses no other certificate, so a new leader has not seen those.
func (m *revocationModel) revokeCertificates(isBySerial bool) {
	target := m.certificates[m.random.IntN(len(m.certificates))]
	arguments := []string{"pki", "revoke", "operator", target.name}
	if isBySerial {
		arguments, m.revokedSerials[target.serialNumber] = append(arguments, fmt.Sprintf("--serial=00:%02x", target.serialNumber)), true
	} else {
		m.revokedNames[target.name] = true
	}
	m.T.Log(arguments)
	m.RunCommand(arguments...)
	for _, c := range m.certificates {
		if isBySerial && c.serialNumber == target.serialNumber || !isBySerial && c.name == target.name {
			c.isRevoked = true
			m.checkCertificate(c)
		}
	}
}

// waitUntilShared returns once each store node has saved the controller's list.
func (m *revocationModel) waitUntilShared() {
	connection, err := loadTransport(m.T, m.stores[0].CredentialsDirectory).NewClient(m.Plan.GetControllerAddresses(), pki.RoleController)
	require.NoError(m.T, err)
	defer connection.Close()
	m.WaitUntil("the store nodes have the controller's list", func() bool {
		response, err := nodepb.NewRevocationServiceClient(connection).ExchangeRevocations(m.Context, &nodepb.ExchangeRevocationsRequest{})
		return err == nil && !slices.ContainsFunc(m.stores, func(store *cluster.Node) bool {
			saved := loadTransport(m.T, store.CredentialsDirectory).GetRevocations()
			return saved.OpenFile(filepath.Join(store.DataDirectory, "revocations")) != nil || saved.GetDigest() != response.Digest
		})
	})
}

func (m *revocationModel) injectFault() {
	m.waitUntilShared()
	fault := []string{"restore", "restore", "kill the controller", "wipe a store node", "back up"}[m.random.IntN(5)]
	switch m.T.Log(fault); fault {
	case "restore":
		m.restore()
	case "kill the controller":
		m.controller.Kill()
		require.NoError(m.T, m.controller.Start(m.Context))
	case "wipe a store node":
		store := m.stores[m.random.IntN(len(m.stores))]
		require.NoError(m.T, store.WipeData())
		require.NoError(m.T, store.Start(m.Context))
	default:
		m.restore = m.backUpController()
	}
	require.NoError(m.T, m.WaitUntilReady(m.Context))
	m.waitUntilShared()
}

func TestRandomRevocationsMatchASet(t *testing.T) {
	t.Parallel()
	for seed := *soakSeed; seed < *soakSeed+*revocationSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &revocationModel{
				testCluster: startCluster(t, clusterOptions{}), random: mathrand.New(mathrand.NewPCG(seed, 0)),
				issuedCount: map[*pkitest.Authority]int64{}, revokedNames: map[string]bool{}, revokedSerials: map[int64]bool{},
			}
			m.controller = m.GetNode("controller-0")
			m.RunCommand("disk", "create", "data", "--size=1MiB")
			m.addAuthority()
			m.addAuthority()
			for _, node := range append(m.stores, m.controller) { // A running node takes up to a second to read its CAs.
				m.restartNode(node)
			}
			require.NoError(t, m.WaitUntilReady(m.Context))
			m.restore = m.backUpController()
			for range revocationStepCount {
				m.issueCertificate()
				if m.random.IntN(3) == 0 {
					m.injectFault()
				}
				if m.random.IntN(2) == 0 {
					m.revokeCertificates(m.random.IntN(3) == 0)
				}
			}
			m.injectFault()
			for _, c := range m.certificates {
				m.checkCertificate(c)
				if store := m.stores[m.random.IntN(len(m.stores))]; c.isRevoked {
					m.waitForRefusals([]*cluster.Node{store}, c.transport)
				} else {
					require.False(t, m.isRefusedBy(store, c.transport), "%s refuses certificate %d of %s", store.Name, c.serialNumber, c.name)
				}
			}
		})
	}
}
