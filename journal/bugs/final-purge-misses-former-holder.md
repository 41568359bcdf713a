# A final purge missed a delayed upload in a former holder

**Found by** an independent model test of the operator's tools.

**Symptom.** `purge --object` named a deleted fork, the operator removed it and repeated the purge, and that reported `final` while a delayed upload of the fork stored the object.

**Cause.** The removal had released the fork's pin, and a purge of single objects kept no record.

**Fix.** A purge of single objects that finds holders records their names, which the next one searches too.

**Test.** `TestFinalPurgeOfOneObjectSearchesItsFormerHolders`.

**Cost.** One listing per purge.
