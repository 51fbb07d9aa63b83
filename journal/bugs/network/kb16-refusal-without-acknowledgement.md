# KB16: a peer that reads one message per stream refuses records unnoticed

**Found by** the [sender's](../../design/stock-sender.md) author (a model).

**Symptom.** A record that such a peer refuses counts as delivered, until an audit finds a missing one.

**Cause.** `ADD_PROVIDER` has no reply, and no query can follow it on the stream. The peer may end the stream with a reset after a stored record as well as after a refused one.

**Open.** The sender gets the same bytes in both cases. Taking a reset for a refusal would fail every record of a peer that always resets. Only a `GET_PROVIDERS` for each key
would tell, which doubles the streams, and audits are a sample of exactly that. The same holds for any peer that discards a record silently.

**Test.** The expected failure `TestRefusalByPeerThatReadsOneMessagePerStreamIsNoticed`.
