# KB47: some servers return a record without the gateway's address

**Found by** the author (a model) of [gateway addresses](../../design/gateway-addresses.md).

**Symptom.** Among servers that behave as Kubo 0.11 to 0.22, 80% of the lookups returned the address (40 simulated peers, 8 hours). The other clients need a dialable daemon.

**Cause.** Those servers ignore a record's addresses, and keep the ones from identify for 30 minutes. js-libp2p keeps them for an hour, and a restart loses them.

**Verdict.** Open, with no fix that keeps the dials bounded. No message sets that lifetime, so the only remedy is to dial each such server every 30 minutes. That is 44 dials an interval
to each, and they are a third of the network. A server that has just restarted would still lack the address.

**Test.** The expected failure `TestOldServersReturnTheGatewayAddress`.
