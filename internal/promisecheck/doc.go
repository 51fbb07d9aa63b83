// Package promisecheck checks the promises of docs/promises.md on the keysweep program and unmodified DHT
// servers. It imports no package of this module, so it shares no assumption with the product or the simulator.
//
// Its tests need Linux, and the one with a bucket needs minio on PATH. They take several minutes, so they have a build tag:
//
//	go test -tags promisecheck -timeout 30m ./internal/promisecheck
package promisecheck
