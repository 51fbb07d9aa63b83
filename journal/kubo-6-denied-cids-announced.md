# KUBO-6: denied CIDs were announced

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** By `ipfs routing provide`, and for dag-cbor under a legacy double-hash rule.

**Cause.** That command also uses Kubo's own DHT client. A legacy rule hashes the codec, which a key lacks, and only two were tried.

**Fix.** The command checks its arguments first. The eight codecs that Kubo decodes are tried. Open: a legacy rule for any other codec, since the blockstore does not record codecs.

**Cost.** Four times the rule lookups for each key, if a denylist exists. Not measured.

**Test.** `TestPluginRemovesSavedKeyOnKuboDenylist`, `TestLegacyRuleBlocksCommonCodecs`; the expected failure `TestLegacyRuleBlocksAnyCodec`.
