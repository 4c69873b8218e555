# Tools are pinned in a module of their own, so that they add nothing to the product's dependencies.
TOOL := go tool -modfile=tools/go.mod

.PHONY: test lint

test: lint
	go test -race ./...

lint:
	@unformatted=$$(gofmt -l $$(git ls-files '*.go')); \
	test -z "$$unformatted" || { echo "run gofmt -w on: $$unformatted"; exit 1; }
	go vet ./...
	$(TOOL) staticcheck ./...
