package vdisk

import "strings"

// operatorPrefix has a character that no node name has, so a host and an operator
// with the same name cannot use each other's grants.
const operatorPrefix = "operator:"

// GetOperatorHolder returns the Grant.Host of an operator who imports or exports a disk.
func GetOperatorHolder(name string) string { return operatorPrefix + name }

// IsForOperator reports whether the grant is for an import or an export. Its holder
// runs no VM, so a cold start needs only to fence it.
func (g Grant) IsForOperator() bool { return strings.HasPrefix(g.Host, operatorPrefix) }

// IsImportFence reports whether fence, which is of this grant, marks a disk that has only a part of an
// image. An operator starts a second time to set that mark, and a third time to remove it.
func (g Grant) IsImportFence(fence Epoch) bool { return g.IsForOperator() && fence.StartCount() == 2 }
