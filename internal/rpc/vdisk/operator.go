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

// IsForWorker reports whether the grant is for a task of a store node.
func (g Grant) IsForWorker() bool {
	return strings.HasPrefix(g.Host, GetOperatorHolder(GetWorkerName("")))
}

// IsStopMark reports whether the grant records that the disk's VM was stopped. Nobody holds it, and only releases up to 0.3.0 have stored one.
func (g Grant) IsStopMark() bool { return g.Host == operatorPrefix }

// IncompleteStartCount is the start count of an operator's fence that marks a disk with only a part of an
// image. A copy of such a disk begins at that count, and a further start removes the mark.
const IncompleteStartCount = 2

// GetWorkerName returns the name under which a store node acts as an operator, in the controller's tasks. No certificate has it.
func GetWorkerName(storeName string) string { return "store:" + storeName }
