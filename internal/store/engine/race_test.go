//go:build race

package engine

// The race detector slows the seeded crash tests tenfold, and finds nothing in their one goroutine.
func init() { *seedCount = 3 }
