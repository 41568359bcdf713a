# While deletions failed, a short outage failed every push for a minute

**Found by** an independent model test of the recent fixes. The store answered deletions with 500, and every request for 2 s. With the profile `generic`, the instance then failed its pushes for a minute.

**Cause.** A regression of [the check of put-if-absent](store-stops-enforcing-conditions.md). After three failures of its shared key, it races the writes of a new key instead.
Each slot waited for the deletion of that key, through the whole retry period, and then got its error.

**Fix.** The check deletes that key in the background, and ignores the result.

**Test.** `TestConditionCheckDoesNotWaitForTheDeletionOfItsRacedKey`.

**Cost.** While both faults last, up to two deletions a second are retried for a minute each. If one fails, or the process exits first, a key of a few bytes remains until a probe deletes it a day later.
