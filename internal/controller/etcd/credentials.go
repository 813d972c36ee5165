package etcd

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/rpc/pki"
)

// getKeyPairPath names the last valid certificate with its key. etcd reads them at each
// handshake with no fallback, so it must not see the files that an operator replaces.
func getKeyPairPath(config MemberConfig) string {
	return filepath.Join(config.DataDirectory, "etcd-peer.pem")
}

// getTrustAnchorPath names the CAs, constrained to the controller role. etcd's dialer takes no
// callback, and its ServerName alone would match a wildcard or a certificate of two roles.
func getTrustAnchorPath(config MemberConfig) string {
	return filepath.Join(config.DataDirectory, "etcd-ca.pem")
}

func savePeerCredentials(config MemberConfig) error {
	keyPair, keyPairErr := config.Credentials.EncodeKeyPair()
	anchors, anchorErr := config.Credentials.EncodeTrustAnchors(pki.RoleController)
	if err := errors.Join(keyPairErr, anchorErr); err != nil {
		return err
	}
	return errors.Join(replaceChangedFile(getKeyPairPath(config), keyPair), replaceChangedFile(getTrustAnchorPath(config), anchors))
}

func replaceChangedFile(path string, contents []byte) error {
	if saved, _ := os.ReadFile(path); bytes.Equal(saved, contents) {
		return nil
	}
	return atomicfile.Replace(path, atomicfile.WriteBytes(contents))
}
