//go:build race

package engine

// The race detector slows the crash tests tenfold, and finds nothing in their one goroutine.
func init() { *seedCount, isRaceBuild = 3, true }
