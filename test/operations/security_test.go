package operations

import (
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault/faultpb"
)

var allRoles = []pki.Role{pki.RoleOperator, pki.RoleController, pki.RoleHost, pki.RoleStore}

// issueTransport returns a transport with a new certificate from the CA of the shell's cluster.
func (s *shell) issueTransport(role pki.Role) *transport.Transport {
	s.runScript(`drainless pki issue ` + string(role) + ` caller --authority-directory "$CLUSTER/authority" --pki-directory ` + string(role))
	credentials, err := pki.Load(filepath.Join(s.directory, string(role)))
	require.NoError(s.t, err)
	return transport.New(credentials, nil)
}

func connectController(t *testing.T, cluster *cluster.Cluster, caller *transport.Transport) *grpc.ClientConn {
	connection, err := caller.NewClient(cluster.Plan.GetControllerAddresses(), pki.RoleController)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func callMethod(t *testing.T, connection *grpc.ClientConn, service *grpc.ServiceDesc, method grpc.MethodDesc) codes.Code {
	return status.Code(connection.Invoke(t.Context(), "/"+service.ServiceName+"/"+method.MethodName, &emptypb.Empty{}, &emptypb.Empty{}))
}

func TestEachRoleIsRefusedWhatItMayNotDo(t *testing.T) {
	cluster, s := startCluster(t, cluster.Config{})
	acceptedRoles := map[string][]pki.Role{"host-0": {pki.RoleHost}, "store-0": {pki.RoleHost, pki.RoleStore, pki.RoleOperator}}
	for _, role := range allRoles {
		caller := s.issueTransport(role)
		connection := connectController(t, cluster, caller)
		for _, service := range []*grpc.ServiceDesc{&apiv1.OperatorService_ServiceDesc, &apiv1.BackupService_ServiceDesc} {
			for _, method := range service.Methods {
				if role != pki.RoleOperator {
					require.Equal(t, codes.PermissionDenied, callMethod(t, connection, service, method), "%s calls %s", role, method.MethodName)
				}
			}
		}
		for name, roles := range acceptedRoles {
			if !slices.Contains(roles, role) {
				requireHandshakeRefusal(t, caller, cluster.GetNode(name))
			}
		}
	}

	// This certificate is from another CA, and its holder trusts the cluster's.
	foreign := pkitest.NewAuthority(t).Issue(pki.RoleHost, "host-1")
	s.runScript(`cat "$CLUSTER/authority/ca.crt" >> '` + foreign.AuthorityPath() + `'`)
	foreign, err := pki.Load(filepath.Dir(foreign.AuthorityPath()))
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		requireHandshakeRefusal(t, transport.New(foreign, nil), node)
	}
	s.requireUsageError("drainless vm list --pki-directory host", "expected the role operator")
	s.requireUsageError("drainless controller run --pki-directory store", "expected the role controller")
}

// requireHandshakeRefusal reads, since a TLS 1.3 client learns of its refusal after the handshake.
func requireHandshakeRefusal(t *testing.T, caller *transport.Transport, node *cluster.Node) {
	conn, err := caller.Dial(t.Context(), node.Address, node.Role, node.Name)
	if err == nil {
		defer conn.Close()
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(waitTimeout)))
		_, err = conn.Read(make([]byte, 1))
	}
	require.ErrorContains(t, err, "remote error: tls:", node.Name)
}

func TestFaultInjectionIsUnreachableByDefault(t *testing.T) {
	cluster, s := startCluster(t, cluster.Config{})
	for _, node := range cluster.Nodes {
		_, err := net.Dial("tcp", node.FaultAddress)
		require.ErrorContains(t, err, "connection refused", node.Name)
	}
	connection := connectController(t, cluster, cluster.Transport)
	service := &faultpb.FaultService_ServiceDesc
	require.Equal(t, codes.Unimplemented, callMethod(t, connection, service, service.Methods[0]))

	const run = `drainless store run --pki-directory "$CLUSTER/pki/store-0" --data-directory data --dry-run`
	s.writeFile("settings.yaml", "store: {fault-listen: '127.0.0.1:0'}")
	s.requireUsageError(run+" --config settings.yaml", "only on the command line")
	s.requireUsageError("DRAINLESS_STORE_FAULT_LISTEN=127.0.0.1:0 "+run, "only on the command line")
	s.requireUsageError(run+" --volatile-writes", "needs --fault-listen")
}

func TestFilesAndDeletedDisksArePrivate(t *testing.T) {
	cluster, s := startCluster(t, cluster.Config{})
	s.runScript(`
		drainless vm create database --memory 8MiB --disk-size 4MiB
		head -c 1048576 /dev/urandom > secret
		drainless disk import reused secret
		drainless disk export reused before && cmp secret before
		drainless disk delete reused
		drainless disk create reused --size 1MiB
		drainless disk export reused after && head -c 1048576 /dev/zero | cmp - after
		drainless controller backup backup`)
	paths := []string{filepath.Join(s.directory, "backup")}
	for _, node := range cluster.Nodes {
		paths = append(paths, node.CredentialsDirectory, node.DataDirectory, node.RuntimeDirectory)
	}
	checkedCount := 0
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return path == "" }) {
		require.NoError(t, filepath.Walk(path, func(path string, info fs.FileInfo, err error) error {
			if err == nil { // Temporary files disappear during the walk.
				require.Zero(t, info.Mode().Perm()&0o077, "%s has mode %s", path, info.Mode())
				checkedCount++
			}
			return nil
		}))
	}
	require.Greater(t, checkedCount, 4*len(cluster.Nodes))
	s.requireUsageError(`cp -r "$CLUSTER/pki/host-0" shared; chmod o+r shared/node.key; drainless host run --pki-directory shared --dry-run`, "expected no access for others")
}

func TestInvalidDaemonSettingsExitWithTwo(t *testing.T) {
	s := newShell(t)
	s.runScript(`
		drainless pki init --authority-directory ca
		for role in controller store host; do drainless pki issue $role a --authority-directory ca --pki-directory $role; done`)
	for arguments, expected := range map[string]string{
		"host run --pki-directory host --max-pause 0s":                                  "--max-pause is 0s",
		"host run --pki-directory host --memory lots":                                   `--memory is "lots"`,
		"host run --pki-directory host --controllers a":                                 `--controllers has "a"`,
		"host run --config absent.yaml":                                                 "absent.yaml",
		"store run --pki-directory store":                                               "--data-directory is required",
		"controller run --pki-directory controller":                                     "--data-directory is required",
		"controller run --pki-directory controller --data-directory d --etcd-cluster b": "NAME=HOST:PORT",
	} {
		s.requireUsageError("drainless "+arguments, expected)
	}
}
