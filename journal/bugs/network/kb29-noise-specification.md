# KB29: the Noise initiator had not been compared with the specification

**Found by** the model that [reviewed it](../../design/noise-review.md) against go-libp2p's source only.

**Comparison.** A model read `noise/README.md` (r5) and `connections/inlined-muxer-negotiation.md` of libp2p/specs at d017f46 against the package.

| Requirement | Finding |
|---|---|
| `Noise_XX_25519_ChaChaPoly_SHA256` | Met |
| No extensions in message 1; the initiator's are in message 3 | Met |
| The signature covers `noise-libp2p-static-key:` and the static key; an invalid one ends the connection at once | Met |
| Early data is used only after the signature is checked, and discarded on failure | Met |
| The static key is separate from the identity, and not stored on disk | Met. One key for all sessions is allowed explicitly |
| A 2-byte big-endian length, and at most 65,535 bytes a message | Met |
| The muxer is the initiator's first that both support | Met |
| Without a common muxer the handshake must fail | **Not met:** it completed, and the dial failed in the next negotiation |
| Exhausted nonces must terminate the connection | **Not met:** the call failed, and only the muxer closed the socket |

**Fix.** The handshake fails before message 3 if both sides list muxers and none is common. A failed encryption or decryption closes the socket.

**No fix exists** for the expiry of the signed static key. The signed message has no time, and a responder checks none, so a stolen key and its signature stay valid however often the
node rotates its own. go-libp2p's per-connection keys have the same property. Reading either takes access to the memory that also holds the identity key.

**Cost.** None.

**Test.** `TestHandshakeFailsWithoutACommonMuxer`, `TestExhaustedNonceTerminatesTheConnection`.
