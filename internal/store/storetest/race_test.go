//go:build race

package storetest_test

// The race detector slows the simulation tenfold, and finds nothing in one goroutine.
func init() { *seedCount = 20 }
