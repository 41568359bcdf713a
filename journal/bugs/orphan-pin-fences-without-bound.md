# One orphan pin could occupy a collection for days

**Found by** a review (by a model).

**Cause.** If a restored bucket lacked the log of a pin's holder, collection wrote one fence for each slot that this log once had, in a single pass.

**Fix.** A pass writes at most 256, and keeps the pin's announcement so that a sweep continues. A purge writes 65,536, and then asks to be run again.

**Test.** `TestOrphanPinIsFencedOverSeveralCollections`.

**Cost.** Such a pin is released later.
