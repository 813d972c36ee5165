// Package sliceset treats a short slice as a set that keeps its insertion order.
package sliceset

import "slices"

// Add appends item unless items has it.
func Add[T comparable](items []T, item T) []T {
	if slices.Contains(items, item) {
		return items
	}
	return append(items, item)
}

// Remove deletes item in place if items has it.
func Remove[T comparable](items []T, item T) []T {
	if index := slices.Index(items, item); index >= 0 {
		return slices.Delete(items, index, index+1)
	}
	return items
}
