# PLAN-40: a node kept dialling peers that a liar placed at its own address

**Found by** `scenarios/ci/faulty-peers`, whose `retry_dial_share` was 0.187 to 0.207 in nine runs, and 0.187 to 0.198 at 8a274e8 in three, against a bound of 0.2.

**Symptom.** In a traced run, seven peers with false routing received 938 of the 2,949 repeated dials.

**Cause.** An untrusted peer may still add one candidate with each reply, in case it lost its trust through the node's own fault. It could add one at its own address, where no other peer ID can answer.

**Fix.** Such a referral of an untrusted peer is ignored. A trusted peer's is dialled, because peers can share an address behind a relay or a proxy.

**Cost.** None. The simulator's liars use only their own address, so its scenarios now dial their invented peers only until the trust is lost. `TestFalseReferralsAreBounded` covers other addresses.

**Test.** `TestUntrustedPeerAddsNoPeerAtItsOwnAddress`.
