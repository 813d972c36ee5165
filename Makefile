GO ?= go
GOLANGCI_LINT ?= $(GO) run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF ?= $(GO) run github.com/bufbuild/buf/cmd/buf@v1.75.0

export CGO_ENABLED = 0

.PHONY: build demo test simulate lint model generate clean

build:
	$(GO) build -trimpath -o bin/ ./cmd/...

demo: build
	bin/drainless demo

# The tag enables the mutations, crash points and branch marks that tests use.
test:
	$(GO) test -tags testhooks -count 1 -timeout 60m ./...

# One million handoffs, a fault in each. See docs/simulation.md for SIMULATE_FLAGS.
simulate:
	$(GO) run -tags testhooks ./tools/simulate $(SIMULATE_FLAGS)

lint:
	$(GO) vet ./...
	$(GOLANGCI_LINT) run ./...
	$(GOLANGCI_LINT) run --build-tags testhooks ./...

# Needs spin and a C compiler.
model:
	model/check.sh

generate:
	$(BUF) generate

clean:
	rm -rf bin dist
