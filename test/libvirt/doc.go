// Package libvirt tests Linux guests under real libvirt daemons, each host in namespaces of its own.
// The tests need root and the build tag libvirt, and `make test-libvirt` provides their packages.
package libvirt
