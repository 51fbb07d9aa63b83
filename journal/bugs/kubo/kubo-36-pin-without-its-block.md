# KUBO-36: a sync announced a pin whose block was deleted

**Found by** an independent tester (a model) of the plugin.

**Symptom.** Under `roots`, `repo verify --drop` removed the key of a damaged root, and the next sync saved it again.

**Cause.** The listing took the roots under that strategy, and direct pins under any, from the pin index without looking up their blocks.

**Fix.** It looks them up. A failed lookup makes the listing incomplete.

**Cost.** One lookup for each such pin in each pass, of which a listing has at least two.

**Test.** `TestListingOmitsPinWhoseBlockWasDeleted`. `TestLegacyRuleBlocksPinOfAnyCodec` now stores its block, or it would pass without the rule.
