# STORE-6: damage undid confirmed allows

## Finding

An independent tester (a model) of the keystore found it. One flipped bit brought back 20 ended denials, and the healing sync removed their keys.

## Cause

The catalog took the union of the two copies. That survives a lost row, but not a lost deletion.

## Fix

A denial that is only in a damaged copy, beside an intact one, has ended. So has one whose key was saved by a later commit. After damage to the log, repair marks the copy that depended on more of the log. A running node keeps the denials that it has in memory. Denied keys that damage has revived are removed again.

## Alternatives

Rejected by reasoning: the intersection of the copies loses take-downs, and a permanent row for each allow grows without bound.

The first fix ignored damage entries for the whole keyspace. A second tester showed that an older entry on one copy, and then a lost table of the other, ended all denials. `TestEarlierDamageDoesNotEndDenialsOfLostTable` covers that.

## Cost

Speed: not measured. If a table file is missing, its shard is unknown. An ended denial that it revives then stands unless its key was saved again; the whole keyspace is reported as damaged.

## Tests

`TestDamagedCopyDoesNotReviveDenials`, `TestCatalogDamageIsNeverWidenedOrHidden`.

The tester's script restarts a node without peers, which is now [unverified](../ownership/kb1-calls-before-the-witness.md). A model that wrote no fix added `resume --take-over` after that start.
That copy passes, and fails at 8a274e8 (one run each).
