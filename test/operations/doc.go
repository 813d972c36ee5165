// Package operations tests the product as an operator meets it: the package, the
// commands in the documents, the monitoring files and the security boundaries.
package operations
