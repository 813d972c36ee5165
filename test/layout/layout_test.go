// Package layout tests the direction of imports, what each program links, and the documents.
package layout

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// layers is ordered from the top. A package may import its own layer and those below it.
var layers = []string{
	"drainless/test", "drainless/tools", "drainless/examples", "drainless/cmd", "drainless/internal/controller/core/coretest", "drainless/internal/testing", "drainless/internal/cli",
	"drainless/internal/controller", "drainless/internal/agent", "drainless/internal/vmm", "drainless/internal/handoff",
	"drainless/internal/virtio", "drainless/internal/store", "drainless/client", "drainless/internal/rpc",
	"drainless/internal/platform", "drainless/api",
}

// forbiddenDependencies has, for every program, the trees that it must not link.
var forbiddenDependencies = map[string][]string{
	"drainless":            {"drainless/internal/testing", "go.etcd.io", "drainless/internal/controller/core"},
	"drainless-controller": {"drainless/internal/testing", "drainless/internal/store/server"},
	"drainless-host":       {"drainless/internal/testing", "go.etcd.io", "drainless/internal/controller/core", "drainless/internal/store/server"},
	"drainless-store":      {"drainless/internal/testing", "go.etcd.io", "drainless/internal/controller/core"},
	"drainless-guest":      {"go.etcd.io", "google.golang.org/grpc", "drainless/internal/agent", "drainless/internal/store"},
	"drainless-testing":    {"github.com/stretchr/testify"},
}

func isInTree(importPath, root string) bool { return strings.HasPrefix(importPath+"/", root+"/") }

// listPackages returns a field of "go list" for each package that matches pattern.
func listPackages(t *testing.T, field, pattern string) map[string][]string {
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, pattern).Output()
	require.NoError(t, err)
	packages := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		words := strings.Fields(line)
		packages[words[0]] = words[1:]
	}
	require.NotEmpty(t, packages)
	return packages
}

func TestImportsPointDownward(t *testing.T) {
	getLayerIndex := func(importPath string) int {
		return slices.IndexFunc(layers, func(root string) bool { return isInTree(importPath, root) })
	}
	for importer, imports := range listPackages(t, "Imports", "drainless/...") {
		require.NotEqual(t, -1, getLayerIndex(importer), "%s is in no layer", importer)
		for _, imported := range imports {
			if isInTree(imported, "drainless") {
				assert.GreaterOrEqual(t, getLayerIndex(imported), getLayerIndex(importer), "%s imports %s", importer, imported)
			}
		}
	}
}

func TestProgramsLinkNoForbiddenPackage(t *testing.T) {
	programs := listPackages(t, "Deps", "drainless/cmd/...")
	require.Len(t, programs, len(forbiddenDependencies))
	for program, dependencies := range programs {
		require.Contains(t, forbiddenDependencies, path.Base(program))
		for _, root := range forbiddenDependencies[path.Base(program)] {
			for _, dependency := range dependencies {
				assert.False(t, isInTree(dependency, root), "%s links %s", program, dependency)
			}
		}
	}
}

// Each launch initializes the packages that sort before one of these imports.
func TestSandboxSetupImportsNoLatePackage(t *testing.T) {
	const setup = "drainless/internal/vmm/process/sandbox/setup"
	for _, dependency := range listPackages(t, "Deps", setup)[setup] {
		for _, root := range []string{"net", "path/filepath", "regexp", "github.com", "google.golang.org"} {
			assert.False(t, isInTree(dependency, root), "%s imports %s", setup, dependency)
		}
	}
}
