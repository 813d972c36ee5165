// Package controller is the controller daemon.
package controller

import (
	"context"
	"errors"
)

// Run serves until ctx ends, and then returns nil.
func Run(_ context.Context, _ Config) error {
	return errors.New("the controller is being written")
}
