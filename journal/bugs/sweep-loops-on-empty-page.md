# A sweep never ended if a listing began with an empty page

**Found by** an independent model test of the assumptions about stores.

**Symptom.** With an empty, truncated first page of `due/`, as in a versioned bucket with delete markers, `gc` never ended, and a sweep stored claims in a loop.

**Cause.** The cursor advanced only by listed keys, and the page token was dropped.

**Fix.** The listing follows the tokens until a page has a key.

**Test.** `TestSweepContinuesAfterAnEmptyPage`.

**Cost.** None.
