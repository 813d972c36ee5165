package operations

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster/clustertest"
)

// buildPackage writes the package and the tarball to dist.
func (s *shell) buildPackage() {
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		s.t.Skip("building the package needs dpkg-deb")
	}
	buildScript, err := filepath.Abs(filepath.Join(repositoryRoot, "packaging/build.sh"))
	require.NoError(s.t, err)
	s.environment = append(s.environment, "BUILD="+buildScript, "BINARIES="+filepath.Dir(clustertest.Build(s.t)))
	s.runScript(`"$BUILD" "$BINARIES" dist`)
}

func TestPackagedFilesRunOutsideTheCheckout(t *testing.T) {
	s := newShell(t)
	s.buildPackage()
	s.runScript(`
		dpkg-deb --extract dist/drainless_*.deb root
		mkdir tarball && tar --extract --file dist/drainless_*.tar.gz --directory tarball
		diff --recursive root tarball
		test -s root/usr/share/bash-completion/completions/drainless
		drainless pki init --authority-directory ca
		sed "s|/etc/drainless|$PWD|" root/etc/drainless/drainless.yaml > settings.yaml
		for role in controller store host; do
			drainless pki issue $role a --authority-directory ca --pki-directory pki/$role
			root/usr/bin/drainless $role run --config settings.yaml --dry-run
		done`)
	require.Contains(t, s.runScript("root/usr/bin/drainless __complete vm migrate a --handoff ''"), "drainless\ndrain\n")

	s.requireUsageError("root/usr/bin/drainless demo", "install the package drainless-testing")
	s.requireUsageError("root/usr/bin/drainless host run --config settings.yaml --fault-listen 127.0.0.1:0", "install the package drainless-testing")

	s.runScript(`
		dpkg-deb --extract dist/drainless-testing_*.deb root
		tar --extract --file dist/drainless-testing_*.tar.gz --directory tarball
		diff --recursive root tarball`)
	require.Contains(t, s.runScript("root/usr/bin/drainless __complete bench a --handoff ''"), "drainless\ndrain\n")
	require.Contains(t, s.runScript("root/usr/bin/drainless help store run"), "--data-directory")

	// The settings of an installed daemon must not reach the nodes of a benchmark.
	s.environment = append(s.environment, "DRAINLESS_CONFIG=/nonexistent", "DRAINLESS_HOST_MEMORY=1")
	s.writeFile("scenario.yaml", `
cluster: {hosts: 2, store_nodes: 3}
vms: [{name: "<script>", hosts: [0], memory: 8MiB, disk_size: 4MiB, iops: 50}]
wave: {evacuate: [0], warmup: 200ms, max_pause: 1m}`)
	report := s.runScript("root/usr/bin/drainless bench scenario.yaml --html report.html; cat report.html")
	require.Contains(t, report, "<title>vm-0: ")
	require.Contains(t, report, "&lt;script&gt;: guest pause")
}
