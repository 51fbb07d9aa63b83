# KUBO-6: denied CIDs were announced

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** By `ipfs routing provide`, and for dag-cbor under a legacy double-hash rule.

**Cause.** That command also uses Kubo's own DHT client. A legacy rule hashes the codec, which a key lacks, and only two were tried.

**Fix.** The command checks its arguments first. A key is tried with every codec that the multicodec table tags `ipld`, and a pin, a link or
an argument also with its own. The first fix tried only the eight codecs that Kubo decodes.

**Open.** A legacy rule for another codec, where only the multihash is known: under `all`, and when Kubo provides a block. The blockstore records no codec
and the rule is a hash, so only a search can match them. All 603 registered codes would cost over ten times as much, and still miss the million private ones.

**Cost.** With a double-hash rule, 188 to 213 µs a key against 160 to 202 µs with eight codecs (three runs each on a busy machine), because one hash now serves all lists.

**Test.** `TestPluginRemovesSavedKeyOnKuboDenylist`, `TestLegacyRuleBlocksEveryIPLDCodec`, `TestLegacyRuleBlocksPinOfAnyCodec`. The expected failure
`TestLegacyRuleBlocksKeyOfUnregisteredCodec` replaces `TestLegacyRuleBlocksAnyCodec`, whose case passes.
