package controller_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/etcd"
	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/simhost"
)

// copyDirectory returns a function that puts the present contents of directory back.
func copyDirectory(t *testing.T, directory string) (rollBack func()) {
	snapshot := t.TempDir()
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(directory)))
	return func() {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.CopyFS(directory, os.DirFS(snapshot)))
	}
}

func startClusterWithDeadController(t *testing.T) *cluster {
	c := startCluster(t, 3, 1)
	c.waitForWitnesses(storeNames...)
	c.controllers[2].kill()
	c.createDisk("first")
	return c
}

func TestOrderlyRestartsBesideADeadControllerNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := startClusterWithDeadController(t)
	generation := c.getRecords().Generation
	for index, name := range []string{"second", "third"} {
		c.controllers[index].stop()
		if index == 0 {
			// It is still a recorded witness, so only the resumed position opens the records.
			c.updateStores((*simhost.Store).Kill, "store-2")
		}
		c.controllers[index].start()
		require.Contains(t, c.listDiskNames(), "first")
		c.updateStores((*simhost.Store).Start, "store-2")
		c.createDisk(name)
	}
	require.Equal(t, []string{"first", "second", "third"}, c.listDiskNames())
	require.Equal(t, generation, c.getRecords().Generation)
}

func TestRestartCheckFailsOnlyBesideADeadController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	var members []string
	for _, p := range c.controllers {
		members = append(members, p.name+"="+p.peerAddress)
	}
	credentials := c.authority.Issue(pki.RoleController, "controller-0")
	require.NoError(t, etcd.CheckRestart(c.ctx, credentials, nil))
	c.waitUntil("both peers answer", func() bool { return etcd.CheckRestart(c.ctx, credentials, members) == nil })
	c.controllers[2].kill()
	require.ErrorContains(t, etcd.CheckRestart(c.ctx, credentials, members), "none would lead")
}

func TestCopyOfAStopRecordPermitsNoVote(t *testing.T) {
	t.Parallel()
	for name, runAfterCopy := range map[string]func(*cluster){
		"its successor has run": func(c *cluster) {
			c.controllers[0].start()
			c.createDisk("second")
			c.controllers[0].kill()
		},
		"an older directory has asked": func(c *cluster) {
			require.NoError(c.t, os.Remove(c.controllers[0].dataDirectory+"/etcd/stop-record"))
			c.controllers[0].start()
			c.waitForLog(c.controllers[0], "start controller-2,")
			c.controllers[0].kill()
			require.NoError(c.t, c.controllers[0].log.Truncate(0))
		},
		"the peer has had a leader": func(c *cluster) {
			c.restartWithOldRecords(c.controllers[2:])
			c.createDisk("second")
			c.controllers[2].kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithDeadController(t)
			restarted := c.controllers[0]
			restarted.stop()
			require.FileExists(t, restarted.dataDirectory+"/etcd/stop-record")
			// A link keeps the marker itself, as if the copy had run on another machine, so only the peer can refuse.
			markers, err := filepath.Glob(restarted.runtimeDirectory + "/stop-*")
			require.NoError(t, err)
			require.Len(t, markers, 1)
			rollBack, link := copyDirectory(t, restarted.dataDirectory), restarted.runtimeDirectory+"/link"
			require.NoError(t, os.Link(markers[0], link))
			runAfterCopy(c)
			rollBack()
			require.NoError(t, os.Rename(link, markers[0]))
			restarted.start()
			c.waitForLog(restarted, "start controller-2,")
		})
	}
}

// startAndCheckRefusal starts p, and returns an error if it logs one of voteTexts instead of refusalText.
func (c *cluster) startAndCheckRefusal(p *process, refusalText string, voteTexts ...string) (violation error) {
	require.NoError(c.t, p.log.Truncate(0))
	p.start()
	c.waitUntil(p.name+" votes or refuses to", func() bool {
		log, err := os.ReadFile(p.log.Name())
		require.NoError(c.t, err)
		if slices.ContainsFunc(voteTexts, func(text string) bool { return strings.Contains(string(log), text) }) {
			violation = errors.New(p.name + " votes with outdated records")
		}
		return violation != nil || strings.Contains(string(log), refusalText)
	})
	return violation
}

func TestOverrideApartFromThePeerEndsAStopRecord(t *testing.T) {
	t.Parallel()
	c := startClusterWithDeadController(t)
	restarted, peer, dead := c.controllers[0], c.controllers[1], c.controllers[2]
	restarted.stop()
	// The runtime directory may be on the same disk.
	rollBack, restoreMarker, arguments := copyDirectory(t, restarted.dataDirectory), copyDirectory(t, restarted.runtimeDirectory), restarted.arguments
	peer.signal(syscall.SIGSTOP)
	require.NoError(t, restarted.log.Truncate(0))
	c.restartWithOldRecords([]*process{restarted, dead})
	c.waitForLog(restarted, "controller started")
	restarted.kill()
	dead.kill()
	peer.signal(syscall.SIGCONT)
	rollBack()
	restoreMarker()
	restarted.arguments = arguments
	require.NoError(t, c.startAndCheckRefusal(restarted, "start controller-2,", "votes without the absent ones"))
}

func TestGivenUpControllerIsRefusedWhileEtcdHasNoLeader(t *testing.T) {
	t.Parallel()
	c, restartOutdated := startClusterWithOutdatedMajority(t)
	givenUp := c.controllers[0]
	// The log saves a commit with the next entry. A member that knows of none has only lagged, and may join.
	c.createDisk("another")
	givenUp.kill()
	restartOutdated()
	c.restartWithOldRecords(c.controllers[1:])
	c.confirmRecords(awaitingConfirmation)
	for _, p := range c.controllers[1:] {
		p.kill()
	}
	for _, p := range c.controllers[1:] {
		p.arguments = slices.DeleteFunc(p.arguments, func(argument string) bool { return argument == "--accept-old-records" })
		p.start()
	}
	require.NoError(t, c.startAndCheckRefusal(givenUp, "has committed records that the others have given up", "waiting for the other members of etcd", "controller started"))
	c.createDisk("third")
}

func TestExternalEtcdOpensTheRecordsAfterTheLossOfALeaderAndAWitness(t *testing.T) {
	c := startClusterWithExternalEtcd(t, 3)
	c.waitForWitnesses(storeNames...)
	generation := c.getRecords().Generation
	c.findLeader().kill()
	c.updateStores((*simhost.Store).Kill, "store-1")
	require.Equal(t, []string{"first"}, c.listDiskNames())
	require.Equal(t, generation, c.getRecords().Generation)
}

func startClusterWithEtcdMembers(t *testing.T) (*cluster, []*etcdtest.Server) {
	c := newCluster(t)
	members := etcdtest.StartCluster(t, c.authority, reserveAddress(t), reserveAddress(t), reserveAddress(t))
	c.etcd, c.otherEndpoints = members[0], []string{members[1].Address, members[2].Address}
	c.startNodes(3, 1)
	c.waitForWitnesses(storeNames...)
	c.createDisk("first")
	return c, members
}

func TestExternalEtcdOpensTheRecordsAfterTheLossOfOneMachine(t *testing.T) {
	t.Parallel()
	c, members := startClusterWithEtcdMembers(t)
	generation, leader := c.getRecords().Generation, c.findLeader()
	members[slices.IndexFunc(members, func(member *etcdtest.Server) bool { return !member.IsLeader() })].Restart(func() {
		leader.kill()
		c.updateStores((*simhost.Store).Kill, "store-1")
		require.Equal(t, []string{"first"}, c.listDiskNames())
		require.Equal(t, generation, c.getRecords().Generation)
	})
}

func TestExternalEtcdOpensTheRecordsAfterTheLossOfItsOwnLeader(t *testing.T) {
	c, members := startClusterWithEtcdMembers(t)
	generation, leader := c.getRecords().Generation, c.findLeader()
	// No controller takes over before the whole machine has failed.
	followers := slices.DeleteFunc(slices.Clone(c.controllers), func(p *process) bool { return p == leader })
	for _, p := range followers {
		p.signal(syscall.SIGSTOP)
	}
	leader.kill()
	c.updateStores((*simhost.Store).Kill, "store-1")
	var leaderIndex int
	c.waitUntil("etcd has a leader", func() bool {
		leaderIndex = slices.IndexFunc(members, (*etcdtest.Server).IsLeader)
		return leaderIndex >= 0
	})
	members[leaderIndex].Restart(func() {
		for _, p := range followers {
			p.signal(syscall.SIGCONT)
		}
		require.Equal(t, []string{"first"}, c.listDiskNames())
		require.Equal(t, generation, c.getRecords().Generation)
	})
}

func TestRestartOfAnExternalEtcdAtAFailoverNeedsEveryWitness(t *testing.T) {
	c := startClusterWithExternalEtcd(t, 3)
	c.waitForWitnesses(storeNames...)
	leader := c.findLeader()
	c.etcd.Restart(func() {
		leader.kill()
		c.updateStores((*simhost.Store).Kill, "store-1")
	})
	c.waitForCordonError("store node store-1 is absent")
}

func TestNewClusterRefusesASharedEtcd(t *testing.T) {
	c := newCluster(t)
	c.etcd = etcdtest.Start(t, c.authority, reserveAddress(t))
	c.etcd.PutKey("/other-program", 1)
	p := c.addController()
	command := exec.CommandContext(c.ctx, os.Args[0], "--listen", p.address, "--etcd-endpoints", c.etcd.Address)
	command.Env = append(os.Environ(), pkiVariable+"="+p.pkiDirectory)
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "has keys of another program, so the controllers could not free space")
}
