# CONTRIBUTING.md describes the targets. Tools run through `go run` at pinned versions, so Go is the only prerequisite.
BUF := go run github.com/bufbuild/buf/cmd/buf@v1.75.0
GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
RELEASED_API := proto/released-api.binpb
# The packages that run goroutines. The replica and the simulator are single-threaded.
CONCURRENT_PACKAGES := ./client/... ./internal/node/... ./internal/remotesigner ./internal/storage/... ./internal/ledger/... ./internal/backoffice/... \
	./internal/gateway
LIST_TEST_IMPORTS := go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' $(CONCURRENT_PACKAGES)
VIRTUAL_CLOCK_IMPORTS := -e testing/synctest -e /apitest

.PHONY: build test test-e2e test-latency test-race test-race-virtual-clock test-race-real-clock \
	download-tools lint generate check-generated check-api check-platforms release ci

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

test-e2e:
	go test -tags e2e -count=1 -timeout 60m ./...

test-latency:
	go test -count=1 -timeout 60m -tags e2e ./test/simulation/latency -parallel 64 -seeds 8

test-race:
	$(MAKE) -j 2 test-race-virtual-clock test-race-real-clock

# Go 1.26 runs all timers of a synctest bubble in one context of the race detector, and crashes if two threads do so
# at once. The detector needs no second thread to find unordered accesses.
test-race-virtual-clock:
	go test -count=1 -race -timeout 60m -cpu 1 -parallel 1 $$($(LIST_TEST_IMPORTS) | grep $(VIRTUAL_CLOCK_IMPORTS) | cut -d ' ' -f 1)

test-race-real-clock:
	go test -count=1 -race -timeout 60m $$($(LIST_TEST_IMPORTS) | grep -v $(VIRTUAL_CLOCK_IMPORTS) | cut -d ' ' -f 1)
	go test -count=1 -race -run Concurrent ./internal/ledger
	go test -count=1 -race -run EveryKindOfRestart ./test/e2e/restarts

download-tools:
	$(BUF) --version

lint:
	go mod tidy -diff
	go vet -tags e2e ./...
	$(GOLANGCI_LINT) run --allow-parallel-runners ./...

generate:
	go generate ./...

# Compares the files before and after, so that it also works with uncommitted changes.
check-generated:
	@before=$$(cksum proto/wickerline/v1/*.go) && go generate ./... && [ "$$before" = "$$(cksum proto/wickerline/v1/*.go)" ] || \
		{ echo 'The generated code was outdated. Run `make generate` and commit the result.' >&2; exit 1; }

check-api:
	$(BUF) lint proto
	$(BUF) breaking proto --against $(RELEASED_API)

# Not a Go test, since it compiles the standard library three times: minutes on two cores.
check-platforms:
	for platform in windows/amd64 darwin/arm64 linux/386; do \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./client ./money || exit; \
	done

release:
	scripts/build-release $(VERSION)

ci:
	.ci/run
