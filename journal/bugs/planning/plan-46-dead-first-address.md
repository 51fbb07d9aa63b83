# PLAN-46: a first address that drops packets hid the others

**Found by** an independent tester (a model) of the announcer.

**Symptom.** With a short interval or a small connection cap, healthy peers stayed failed, and `--wait` succeeded with up to 56% of the keys unfindable.

**Cause.** The planner cancelled the late visit before the dial reached the next address, and each retry began with the same one.

**Fix.** The dial after a cancelled one begins with the next address. The [verification](plan-36-flapping-link-blames-peers.md) of a failure is not cancelled, so it tries all addresses.

**Option not built.** Never cancelling a dial with untried addresses lets departed peers hold the sessions of a small cap for several dial timeouts.

**Cost.** A cancelled dial loses the address that worked last. A sample can hold a session for one dial timeout an address.

With a cap of 8 and five such addresses on 20 of 40 servers, `--wait` took 82 s in one run, and all keys were then findable.

**Limit.** Until such a peer is reached, the coverage does not count it, unless a key report has had it verified.

**Tests.** `TestDialAfterACancelledOneBeginsWithTheNextAddress`, `TestVerificationOfAFailureIsNotCancelled`.
