// Package intmath has integer arithmetic that the standard library lacks.
package intmath

// DivideRoundingUp requires a dividend of at least 0, a positive divisor, and a sum of both that fits T.
func DivideRoundingUp[T int | int64 | uint64](dividend, divisor T) T {
	return (dividend + divisor - 1) / divisor
}
