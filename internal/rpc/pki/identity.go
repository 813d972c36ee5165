// Package pki creates and loads the certificates and keys of a cluster.
//
// A certificate's common name is the node's name, and its DNS name is the
// server name of the node's role. Peers are verified by those two, never by
// address.
package pki

import (
	"crypto/x509"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
)

// Role is the kind of a node. It decides what the node may do.
type Role string

// The roles.
const (
	RoleController Role = "controller"
	RoleHost       Role = "host"
	RoleStore      Role = "store"
	RoleOperator   Role = "operator"
	// RoleViewer may only read through the operator API.
	RoleViewer Role = "viewer"
)

var allRoles = []Role{RoleController, RoleHost, RoleStore, RoleOperator, RoleViewer}

// GetServerName returns the DNS name in every certificate of the role.
func (r Role) GetServerName() string { return string(r) + ".drainless.internal" }

// Identity is what a certificate states about its holder.
type Identity struct {
	Name string
	Role Role
}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

// Validate returns an error if the role is unknown or the name is malformed.
func (i Identity) Validate() error {
	if !slices.Contains(allRoles, i.Role) {
		return fmt.Errorf("role %q is invalid, expected one of %v", i.Role, allRoles)
	}
	if !apiv1.IsValidName(i.Name) {
		return fmt.Errorf("node name %q is invalid, expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", i.Name)
	}
	return nil
}

// ParseIdentity returns the identity in certificate. It does not verify the issuer.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	identity := Identity{Name: certificate.Subject.CommonName}
	roleCount := 0
	for _, role := range allRoles {
		// VerifyHostname is what TLS applies, so a wildcard counts for every role.
		if certificate.VerifyHostname(role.GetServerName()) == nil {
			identity.Role = role
			roleCount++
		}
	}
	if roleCount != 1 {
		return Identity{}, fmt.Errorf("certificate %q names %d roles, expected one DNS name such as %q",
			identity.Name, roleCount, RoleHost.GetServerName())
	}
	return identity, identity.Validate()
}
