# Whether to own a Noise handshake

## Problem

`internal/noisedial` replaces go-libp2p's initiator, and only its author had read it. A second model compared it line by line with
go-libp2p v0.52.0's `p2p/security/noise`. A third compared it [with the specification](../bugs/network/kb29-noise-specification.md). This is no external audit.

## What it gains

`BenchmarkVisit`, CPU milliseconds a visit, three alternating runs on an idle 8-core AMD EPYC virtual machine at 369e2f3:

| Channel | Runs | Median |
|---|---|---|
| `noisedial` | 2.35, 1.61, 2.04 | 2.04 |
| go-libp2p's Noise | 2.25, 2.58, 2.32 | 2.32 |
| TLS, six runs | 2.43 to 2.87 | 2.79 |

That is 12%, and one pair shows no gain. The [earlier three pairs](steady-state-cpu.md) gave 18 to 24%.

It stays, narrowly. Dials are the largest part of the steady state's CPU roofline, and the package has no cryptography of its own: the state machine,
the nonces and the AEAD are `flynn/noise`'s, as in go-libp2p, and X25519 is the standard library's. Delete it if go-libp2p comes to keep its static key.

## Defects

None allowed impersonation or decryption. Each has a test that failed first.

| Defect | Effect | Test |
|---|---|---|
| No `recover` around the handshake, which go-libp2p has | A panic in a key decoder would end the daemon. No such input is known | `TestPanicInHandshakeFailsOnlyTheDial` |
| The cipher states referred to the ephemeral private key | It stayed reachable until the connection closed | `TestConnectionDoesNotRetainEphemeralKey` |
| A read after a forged message succeeded | None under yamux, which closes at the first error | `TestInvalidMessageEndsAllReads` |
| A message cut after its length read as `io.EOF` | The same | `TestTruncatedMessageIsNotEndOfStream` |

## What was sound

| Subject | Finding |
|---|---|
| Peer ID and signature | Both are checked before the third message reveals the node's identity. An empty expected ID never matches |
| Ephemeral key | New for each handshake. A low-order point is refused (`TestRejectsLowOrderEphemeralKey`) |
| Static key | One per process, in memory only. With its signature it would let a thief impersonate the node without expiry, but the identity key is in the same memory |
| Nonces | One mutex per direction. A failed write has used its nonce, so none repeats |
| Framing | At most 65,535 bytes a message, which also bounds a connection's read buffer |
| Deadlines | The end of the context closes the socket. A handshake that completes just then fails |
| Extensions | The muxer is the first of the node's that the peer lists. go-libp2p ignores a list of over 100; here one frame bounds it |
| Private networks | The upgrader applies the key below Noise (`TestNodeAnnouncesOnAPrivateNetwork`) |
| Lazy negotiation in `nodehost/tcp.go` | Only the ephemeral public key leaves before the server's acceptance is checked |
