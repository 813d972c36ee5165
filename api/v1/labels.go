package apiv1

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
)

const (
	maxVMLabelCount      = 32
	maxVMLabelValueBytes = 256
)

var labelKeyPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]{0,62}$`)

// ValidateVMLabels returns an error if a VM cannot have labels.
func ValidateVMLabels(labels map[string]string) error {
	if len(labels) > maxVMLabelCount {
		return fmt.Errorf("the VM would have %d labels, expected at most %d", len(labels), maxVMLabelCount)
	}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if !labelKeyPattern.MatchString(key) {
			return fmt.Errorf("a label has the key %.100q, expected one that matches %s", key, labelKeyPattern)
		}
		if size := len(labels[key]); size > maxVMLabelValueBytes {
			return fmt.Errorf("the value of label %s has %d bytes, expected at most %d", key, size, maxVMLabelValueBytes)
		}
	}
	return nil
}

// HasLabels reports whether labels has every entry of selector.
func HasLabels(labels, selector map[string]string) bool {
	for key, expected := range selector {
		if value, isPresent := labels[key]; !isPresent || value != expected {
			return false
		}
	}
	return true
}
