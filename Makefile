.PHONY: build test test-scenarios test-interop release

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

# Runs each small real-socket scenario with none, half and all of the peers speaking the batch protocol.
# Each of the three takes 16 minutes and needs 2 idle cores.
test-scenarios: test-scenarios-0 test-scenarios-0.5 test-scenarios-1

test-scenarios-%: build
	set -e; for scenario in scenarios/ci/*.yaml; do \
		bin/keysweep-sim run --quiet "$$scenario" --set network.batch_share=$*; \
	done

test-interop:
	interop/run

release:
	scripts/release.sh
