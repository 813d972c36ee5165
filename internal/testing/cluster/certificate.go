package cluster

import (
	"os"

	"drainless/internal/rpc/pki"
)

// ReissueCertificate replaces the credentials of a node that does not run.
func (c *Cluster) ReissueCertificate(node *Node) error {
	if err := os.RemoveAll(node.CredentialsDirectory); err != nil {
		return err
	}
	return pki.Issue(c.config.AuthorityDirectory, node.CredentialsDirectory, node.Role, node.Name)
}
