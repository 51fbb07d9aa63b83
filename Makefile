.PHONY: build test test-interop

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

test-interop:
	interop/run
