//go:build race

package etcd_test

// With the race detector, etcd needs so much CPU time for MaxBatchChanges that a busy machine exceeds commitTimeout.
// This is still several subgroups, and the other build checks etcd's limits.
func init() { largestBatchCount = 200 }
