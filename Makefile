.PHONY: build test test-scenarios test-interop release

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

# Runs each small real-socket scenario with none, half and all of the peers speaking the batch protocol.
test-scenarios: build
	set -e; for scenario in scenarios/ci/*.yaml; do for share in 0 0.5 1; do \
		bin/keysweep-sim run --quiet "$$scenario" --set "network.batch_share=$$share"; \
	done; done

test-interop:
	interop/run

release:
	scripts/release.sh
