GO ?= go
GOLANGCI_LINT ?= $(GO) run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF ?= $(GO) run github.com/bufbuild/buf/cmd/buf@v1.75.0

export CGO_ENABLED = 0

.PHONY: build real-guest bench-database bench-fleet bench-sweep package demo test test-race test-qemu test-libvirt test-kvm test-systemd simulate lint typecheck model generate clean

build:
	$(GO) build -trimpath $(BUILD_FLAGS) -o bin/ ./cmd/...

# A tarball and a Debian package in dist/, with the version from git. Needs dpkg-deb.
package: BUILD_FLAGS = -buildvcs=auto
package: build
	packaging/build.sh bin dist

demo: build
	bin/drainless demo

# About one test per core. Many tests run a cluster, and more of them would starve its daemons.
TEST_CONCURRENCY = -p $$((($$(nproc) + 7) / 8)) -parallel $$(($$(nproc) < 8 ? $$(nproc) : 8))

# The tag enables the mutations, crash points and branch marks that tests use.
test:
	$(GO) test -tags testhooks $(TEST_CONCURRENCY) -count 1 -timeout 60m ./...

# The simulation, storetest and the tests of core/machine and core/wave run one goroutine at a time, so the race detector could only slow them.
test-race:
	CGO_ENABLED=1 $(GO) test -race -tags testhooks $(TEST_CONCURRENCY) -count 1 -timeout 60m $$($(GO) list -tags testhooks ./... | grep -v -e /simulation -e /storetest -e /core/machine -e /core/wave)

# The Linux guest and the QEMU of the benchmark's real guests.
real-guest:
	test/qemu/guest/build.sh bin/qemu-guest
	test/qemu/install.sh trixie-backports bin/qemu/11.1 qemu-utils qemu-block-extra libblkio1

# Networked guests and PostgreSQL, beside plain QEMU. See docs/development/real-guests.md for the packages and DATABASE_FLAGS.
bench-database: build real-guest
	$(GO) run ./tools/databasebench $(DATABASE_FLAGS)

# Real Linux guests. docs/development/testing.md lists the packages; QEMU_TEST_FLAGS=-short takes minutes.
test-qemu: real-guest
	test/qemu/install.sh bookworm bin/qemu/7.2
	test/qemu/install.sh trixie bin/qemu/10.0
	$(GO) test -tags qemu -count 1 -timeout 180m -parallel $$((($$(nproc) + 3) / 4)) -v ./test/qemu $(QEMU_TEST_FLAGS)

# Linux guests under libvirt's daemons. Needs root and the packages of test-qemu; LIBVIRT_TEST_FLAGS=-short is the short form.
test-libvirt: real-guest
	DEPENDENCY_ROOTS='libvirt-daemon libvirt-daemon-driver-qemu libvirt-daemon-plugin-lockd libvirt-clients dash coreutils util-linux iproute2' \
	  test/qemu/install.sh trixie-backports bin/libvirt
	$(GO) mod download # The tests build the programs in a network namespace of their own.
	$(GO) test -tags libvirt -count 1 -timeout 120m -parallel $$((($$(nproc) + 7) / 4)) -v ./test/libvirt $(LIBVIRT_TEST_FLAGS)

# Linux under KVM, in emulated hosts where /dev/kvm cannot boot it. Needs root; KVM_TEST_FLAGS='-short -qemu-versions 11.1' is the short form.
test-kvm: real-guest
	test/qemu/install.sh bookworm bin/qemu/7.2
	test/qemu/install.sh trixie bin/qemu/10.0
	test/qemu/testhost/build.sh bin/kvm-host
	$(GO) test -tags qemu -count 1 -timeout 180m -parallel $$((($$(nproc) + 3) / 4)) -v -run LinuxUnderKVM ./test/qemu -kvm-host-directory ../../bin/kvm-host -wait-timeout 10m $(KVM_TEST_FLAGS)

# The package and its units under systemd, in namespaces. Needs root, systemd and dpkg.
test-systemd:
	$(GO) test -tags systemd -count 1 -run SystemdUnits ./test/operations

# One million handoffs, a fault in each. See docs/development/simulation.md for SIMULATE_FLAGS.
simulate:
	$(GO) run -tags testhooks ./tools/simulate $(SIMULATE_FLAGS)

# Patch waves on 40,000 simulated hosts. See docs/development/other-benchmarks.md for FLEET_FLAGS.
bench-fleet: build
	$(GO) run ./tools/fleetbench $(FLEET_FLAGS)

# The pause by queue depth, storage latency and block size. See docs/development/other-benchmarks.md for SWEEP_FLAGS.
bench-sweep: build
	$(GO) run ./tools/sweep $(SWEEP_FLAGS)

lint:
	$(GO) vet ./...
	$(GOLANGCI_LINT) run ./...
	$(GOLANGCI_LINT) run --build-tags testhooks,qemu,libvirt,systemd ./...

# The Python tools. Needs mypy.
typecheck:
	mypy --strict --scripts-are-modules --cache-dir bin/mypy tools/audit/run $(filter-out tools/audit/test_%,$(wildcard tools/*.py tools/audit/*.py))

# Needs spin and a C compiler.
model:
	model/check.sh

generate:
	$(BUF) generate
	$(GO) test ./test/layout -run Reference -update
	$(GO) run ./tools/journalindex

clean:
	rm -rf bin dist
