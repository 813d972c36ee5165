// Package qemu tests real Linux guests under QEMU on whole clusters. The tests
// need the build tag qemu and a guest image, and `make test-qemu` provides both.
package qemu
