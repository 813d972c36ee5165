//go:build !testhooks

package commands

func reportLibvirtSteps() {}
