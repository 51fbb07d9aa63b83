.PHONY: build test lint test-scenarios test-virtual test-virtual-small test-virtual-large test-virtual-longest test-virtual-known test-interop release

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

BUILD_TAGS = browser,deploy,minio,promisecheck

lint:
	for module in . kubo interop scripts/buildimage; do \
		(cd $$module && go vet -tags $(BUILD_TAGS) ./... && golangci-lint run --build-tags $(BUILD_TAGS) ./...) || exit; \
	done

# Runs each small real-socket scenario with none, half and all of the peers speaking the batch protocol.
# A scenario needs 2 idle cores, and two run at once on 8 or more. In sequence, each of the three sets takes 16 minutes.
test-scenarios: test-scenarios-0 test-scenarios-0.5 test-scenarios-1

test-scenarios-%: build
	echo scenarios/ci/*.yaml | xargs -n 1 -P $$(($$(getconf _NPROCESSORS_ONLN) < 8 ? 1 : 2)) bin/keysweep-sim run --quiet --set network.batch_share=$*

# These have up to 60,000 peers or 36 million keys, and run here at a reduced size. Each list starts with its longest runs.
MANY_PEERS = node-faults crashes resize churn faulty-peers mixed pause public-network
REDUCED = $(wildcard scenarios/reduced/*.yaml)
LONGEST = scenarios/virtual/ingest.yaml
# These take over 2 minutes each, and start first.
LONG = $(patsubst %,scenarios/virtual/%.yaml,capacity-on-a-link small-calls-during-load low-connection-cap catch-up-on-slow-link downtime-12h-busy-link downtime-30h long-interval \
	record-cost-transient ip-limits ingest-burst long-interval-transient resends-starve-new-keys churn-above-the-link datasets low-rate-ingest-dials small-network)
FULL_SIZE = $(filter-out $(LONGEST) $(LONG) $(MANY_PEERS:%=scenarios/virtual/%.yaml) $(subst /reduced/,/virtual/,$(REDUCED)),$(wildcard scenarios/virtual/*.yaml))

# These have shown a defect. Each must pass unless EXPECTED_FAILURES names it. Seeds 2433, 10536 and 10790 fail only in some runs.
KNOWN_CASES = $(addprefix seed-,249 1870 3405 4837 10589) $(patsubst scenarios/%.yaml,%,$(wildcard scenarios/open/*.yaml))
# NAME=PATTERN for each open bug that fails in every run. Every failure must match PATTERN. docs/known-issues.md lists them.
EXPECTED_FAILURES += seed-1870=unadjusted
EXPECTED_FAILURES += seed-4837=P2|unadjusted
EXPECTED_FAILURES += open/early-expiry-dip=P2|unadjusted
EXPECTED_FAILURES += open/heal-to-slow-peers=P2|unadjusted|P6
EXPECTED_FAILURES += open/one-connection=P2|unadjusted|P6
EXPECTED_FAILURES += open/refusal-after-churn-falls=P5
EXPECTED_FAILURES += open/restore-after-restart=regressed_keys|P2|unadjusted
EXPECTED_FAILURES += open/restore-near-expiry=regressed_keys|P2|unadjusted
EXPECTED_FAILURES += open/scarce-dials-churn=P2|unadjusted
EXPECTED_FAILURES += open/small-network-joins=P2|unadjusted

# Runs every virtual-time scenario, and a fixed set of generated ones.
test-virtual:
	$(MAKE) -j 4 test-virtual-small test-virtual-large test-virtual-longest test-virtual-known

test-virtual-small: build
	bin/keysweep-sim suite $(LONG) $(REDUCED) $(FULL_SIZE) --seeds 1-78

test-virtual-large: build
	bin/keysweep-sim suite $(MANY_PEERS:%=virtual/%) --set network.peers=1000 --set traffic.0.keys=50000 --set oracle.sample_keys=2000

test-virtual-longest: build
	bin/keysweep-sim suite $(LONGEST)

test-virtual-known: build
	bin/keysweep-sim suite $(KNOWN_CASES) $(EXPECTED_FAILURES:%=--expect-failure '%')

test-interop:
	interop/build
	interop/test

release:
	scripts/release.sh
