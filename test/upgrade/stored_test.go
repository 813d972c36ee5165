//go:build testhooks

package upgrade

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

var generatesArchives = flag.Bool("generate", false, "replace the archives in testdata with data that each release writes")

const (
	// clusterDirectory is in the records of each archive, and a controller refuses a store node in another.
	clusterDirectory = "/tmp/drainless-stored-data"
	dataDirectory    = clusterDirectory + "/data"
	// backupPath is in each archive, beside the directories of a controller and three store nodes.
	backupPath = dataDirectory + "/controller.backup"
)

// storedVMNames has a VM that was stopped, and one whose host lost power with the other nodes.
var storedVMNames = []string{"stopped", "interrupted"}

// manifest describes the data of an archive, as clustertest.RefusedReleaseCommit has read it.
type manifest struct {
	DiskHashes        map[string]string `json:"disk_hashes"`
	StoreIncarnations map[string]uint64 `json:"store_incarnations"`
}

func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.Command("tar", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// lockClusterDirectory waits for other test processes, and leaves clusterDirectory absent until the test ends.
func lockClusterDirectory(t *testing.T) {
	lock, err := os.OpenFile(clusterDirectory+".lock", os.O_RDONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(os.RemoveAll(clusterDirectory), lock.Close())) })
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	require.NoError(t, os.RemoveAll(clusterDirectory))
}

func extractArchive(t *testing.T, archivePath string) {
	lockClusterDirectory(t)
	require.NoError(t, os.Mkdir(clusterDirectory, 0o700))
	runTar(t, "--extract", "--no-same-owner", "--file", archivePath, "--directory", clusterDirectory)
}

// createAuthority returns a new authority with a constant grant key, which has signed the tokens in the archives.
func createAuthority(t *testing.T) (directory string) {
	directory, key := t.TempDir(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	privateKey, privateErr := x509.MarshalPKCS8PrivateKey(key)
	publicKey, publicErr := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, errors.Join(privateErr, publicErr, pki.CreateAuthority(directory)))
	for name, block := range map[string]*pem.Block{"grant.key": {Type: "PRIVATE KEY", Bytes: privateKey}, "grant.pub": {Type: "PUBLIC KEY", Bytes: publicKey}} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(block), 0o600))
	}
	return directory
}

func startStoredCluster(t *testing.T, program cluster.Program) *mixedCluster {
	config := cluster.Config{
		Directory: clusterDirectory, AuthorityDirectory: createAuthority(t), InitialProgram: program, Flags: map[pki.Role][]string{pki.RoleStore: {"--log-file-size=64KiB"}},
	}
	return &mixedCluster{Fixture: clustertest.StartFixture(t, config)}
}

// stopVMsAndReadManifest exports every disk.
func (c *mixedCluster) stopVMsAndReadManifest() manifest {
	for _, name := range storedVMNames {
		c.RunCommand("vm", "stop", name, "--force")
	}
	result := manifest{DiskHashes: map[string]string{}, StoreIncarnations: map[string]uint64{}}
	disks, err := c.Operator.ListDisks(c.Context, &apiv1.ListDisksRequest{})
	require.NoError(c.T, err)
	for _, disk := range disks.Disks {
		result.DiskHashes[disk.Name] = fmt.Sprintf("%x", sha256.Sum256(c.ExportDisk(disk.Name)))
	}
	for _, node := range c.GetNodes(pki.RoleStore) {
		result.StoreIncarnations[node.Name] = c.GetStore(node).Incarnation
	}
	return result
}

// generateArchive runs a cluster of commit, cuts its power and archives its data.
func generateArchive(t *testing.T, commit, archivePath string) {
	release := clustertest.BuildCommit(t, commit)
	lockClusterDirectory(t)
	c := startStoredCluster(t, release)
	c.OperatorBinary = release.Binary
	for _, name := range storedVMNames {
		c.RunCommand("vm", "create", name, "--host=host-0", "--vmm=standin", "--memory=16MiB", "--disk-size=1MiB", "--iops=20", "--block-sizes=4KiB")
		c.RunCommand("vm", "migrate", name, "--to=host-1", "--max-pause=30s")
		c.WaitForRequests(name, 10)
		c.WaitUntil(name+" has finished", func() bool {
			return c.ControlGuest(name, apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD).Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED
		})
	}
	c.RunCommand("vm", "stop", "stopped", "--force")
	c.RunCommand("controller", "backup", backupPath)
	for _, node := range c.Nodes {
		require.NoError(t, node.PowerOff())
	}
	runTar(t, "--create", "--gzip", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "--file", archivePath, "--directory", clusterDirectory, "data")
}

func generateManifest(t *testing.T, archivePath, manifestPath string) {
	release := clustertest.BuildRefusedRelease(t)
	extractArchive(t, archivePath)
	c := startStoredCluster(t, release)
	c.OperatorBinary = release.Binary
	encoded, err := json.MarshalIndent(c.stopVMsAndReadManifest(), "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(manifestPath, append(encoded, '\n'), 0o644))
}

// go test -tags testhooks ./test/upgrade -run StoredData -generate
func TestStoredDataOfEachReleaseOpensWhole(t *testing.T) {
	for _, commit := range []string{clustertest.FirstReleaseCommit, clustertest.SecondReleaseCommit, clustertest.RefusedReleaseCommit} {
		archivePath, manifestPath := filepath.Join("testdata", commit+".tar.gz"), filepath.Join("testdata", commit+".json")
		if *generatesArchives {
			t.Run(commit+"/archive", func(t *testing.T) { generateArchive(t, commit, archivePath) })
			t.Run(commit+"/manifest", func(t *testing.T) { generateManifest(t, archivePath, manifestPath) })
		}
		for source, isRestored := range map[string]bool{"records": false, "backup": true} {
			t.Run(commit+"/"+source, func(t *testing.T) {
				program := cluster.Program{Binary: clustertest.Build(t)}
				extractArchive(t, archivePath)
				if isRestored {
					require.NoError(t, os.RemoveAll(filepath.Join(dataDirectory, "controller-0")))
					program.Environment = []string{"DRAINLESS_CONTROLLER_RESTORE_FROM=" + backupPath}
				}
				encoded, err := os.ReadFile(manifestPath)
				require.NoError(t, err)
				var expected manifest
				require.NoError(t, json.Unmarshal(encoded, &expected))

				c := startStoredCluster(t, program)
				require.Equal(t, expected, c.stopVMsAndReadManifest())
				require.Len(t, expected.DiskHashes, len(storedVMNames))
				if isRestored {
					c.WaitUntil("the restored records are confirmed", func() bool { return c.GetConfirmationCount() == 1 })
				} else {
					require.Zero(t, c.GetConfirmationCount())
				}
				for _, name := range storedVMNames {
					c.RunCommand("vm", "start", name)
					c.RunCommand("vm", "migrate", name, "--max-pause=30s")
					c.WaitForRequests(name, 5)
				}
				c.waitUntilHealthy()
			})
		}
	}
}
