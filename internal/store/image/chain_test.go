package image

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// saveManifest writes the manifest of an export to path, which builds on basePath unless that is empty.
func saveManifest(t *testing.T, path, basePath, checksum string) error {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	backup := &Backup{Path: path, Manifest: Manifest{FormatVersion: manifestFormatVersion, SizeBytes: blockBytes, Identity: Identity{Checksum: checksum}}}
	if basePath != "" {
		bases, err := LoadPartialChain(basePath)
		if err != nil {
			return err
		}
		if err := backup.SetBase(bases); err != nil {
			return err
		}
	}
	contents, err := json.Marshal(&backup.Manifest)
	require.NoError(t, err)
	return os.WriteFile(path+ManifestSuffix, contents, 0o600)
}

func TestOverlayOfABrokenChainIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, saveManifest(t, "full", "", "1"))
	require.NoError(t, saveManifest(t, "second", "full", "2"))
	require.NoError(t, saveManifest(t, "full", "", "3"))
	require.ErrorContains(t, saveManifest(t, "fourth", "second", "4"), "is not the export on which")
	require.NoError(t, os.WriteFile("full"+ManifestSuffix, []byte("{"), 0o600))
	require.ErrorContains(t, saveManifest(t, "fourth", "second", "4"), "full.json")

	require.NoError(t, os.Remove("full"+ManifestSuffix))
	require.NoError(t, saveManifest(t, "fourth", "second", "4"), "an archived base needs no manifest here")
	_, err := LoadChain("fourth")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestBaseIsFoundFromALinkedWorkingDirectory(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, saveManifest(t, root+"/volume/monday/data", "", "1"))
	require.NoError(t, saveManifest(t, root+"/monday/data", "", "2"))
	require.NoError(t, os.Mkdir(root+"/volume/tuesday", 0o700))
	require.NoError(t, os.Symlink("volume/tuesday", root+"/latest"))
	t.Chdir(root + "/latest")
	for _, basePath := range []string{"../monday/data", root + "/latest/../monday/data"} {
		require.NoError(t, saveManifest(t, "data", basePath, "3"))
		chain, err := LoadChain("data")
		require.NoError(t, err)
		require.Equal(t, "1", chain[0].Checksum)
	}
}

func TestChainThatQEMUCouldNotOpenIsRefused(t *testing.T) {
	for pathFormat, expectedLength := range map[string]int{"%020d/data": 1 + maxChainPathBytes/len("../01234567890123456789/"), "%d": maxChainLength} {
		t.Chdir(t.TempDir())
		var basePath string
		for index := range expectedLength {
			path := fmt.Sprintf(pathFormat, index)
			require.NoError(t, saveManifest(t, path, basePath, path))
			if basePath != "" {
				require.NoError(t, os.Remove(basePath+ManifestSuffix))
			}
			basePath = path
		}
		require.ErrorContains(t, saveManifest(t, fmt.Sprintf(pathFormat, expectedLength), basePath, "last"), "start with a full export")
	}
}

func TestOverlayNamesTheTargetOfALinkToItsBase(t *testing.T) {
	t.Chdir(t.TempDir())
	basePath := ""
	for _, path := range []string{"monday/data", "tuesday/data", "wednesday/data"} {
		require.NoError(t, saveManifest(t, path, basePath, path))
		basePath = "latest"
		require.NoError(t, os.RemoveAll(basePath+ManifestSuffix))
		require.NoError(t, os.Symlink(path+ManifestSuffix, basePath+ManifestSuffix))
	}
	chain, err := LoadChain(basePath)
	require.NoError(t, err)
	require.Len(t, chain, 3)
}

func TestLinkIsNotFollowedAwayFromTheImageOrTheBase(t *testing.T) {
	for name, targets := range map[string]map[string]string{
		"an overlay on another volume": {"second": "cold/second", "second.json": "cold/second.json"},
		"a directory of manifests":     {"full.json": "manifests/full.json", "second.json": "manifests/second.json"},
		"a content store":              {"second": "objects/1", "second.json": "objects/2.json"},
	} {
		t.Chdir(t.TempDir())
		require.NoError(t, saveManifest(t, "full", "", "1"))
		require.NoError(t, saveManifest(t, "second", "full", "2"))
		for _, path := range []string{"full", "second", "third"} {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		for path, target := range targets {
			require.NoError(t, os.MkdirAll(filepath.Dir(target), 0o700))
			require.NoError(t, os.Rename(path, target))
			require.NoError(t, os.Symlink(target, path))
		}
		require.NoError(t, os.Symlink("second", "latest"))
		require.NoError(t, os.Symlink("second.json", "latest.json"))
		for _, basePath := range []string{"second", "latest"} {
			require.NoError(t, saveManifest(t, "third", basePath, "3"), name)
			chain, err := LoadChain("third")
			require.NoError(t, err, name)
			require.Equal(t, "second", chain[2].Base.Path, name)
		}
	}
}
