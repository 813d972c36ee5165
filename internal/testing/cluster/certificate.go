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

// IssueCredentials writes credentials of the cluster's authority to directory.
func (c *Cluster) IssueCredentials(directory string, role pki.Role, name string) error {
	return pki.Issue(c.config.AuthorityDirectory, directory, role, name)
}
