# The race detector crashed in `internal/ownership`

**Found by** CI: `go test -race` ended with a SIGSEGV in that package, and no test had failed.

**Cause.** The faulting address lies in ThreadSanitizer's `StackDepotBase::Put`, not in Go code. In Go 1.26 all timers of a `synctest` bubble share one
race context (`bubble.timers.raceCtx` in `runtime/time.go`). A goroutine runs an expired timer on its own thread, so two threads can use that context at once
([Go issue 78156](https://go.dev/issue/78156)). Every package with virtual-time tests is exposed. Builds without `-race` are not.

| Case | Result |
|---|---|
| The package's tests, Go 1.26.8, `-cpu 8` on 2 cores | 0 of 12 runs crash |
| 8 goroutines that each wait 20,000 times for `time.After(0)` in one bubble, Go 1.26.8, `-cpu 4` | 3 of 3 crash in ThreadSanitizer |
| The same with `-cpu 1` | 0 of 1 |
| The same with Go 1.27.3, which has one context per processor, `-cpu 4` and `-cpu 8` | 0 of 5 |

The small program fails an internal check rather than with a SIGSEGV, so the link to CI's crash is by the address and the source, not by a reproduction.

**Fix.** `.ci/run` runs the race step with Go 1.27.3. Every other step, and every release, still uses the version in go.mod. No test changed.
Rejected: one processor for virtual-time tests, which would remove their parallel interleavings and make the step several times as long.

**Cost.** A 76 MB download on a new machine.
