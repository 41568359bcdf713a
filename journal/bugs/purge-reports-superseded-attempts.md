# `purge --object` failed for attempts that it had repeated

**Found by** an independent model test of a purge beside a regrouping of many segments.

**How it showed.** The purge exited with 1, `superseded in each of 8 attempts`, although the object was gone.

**Cause.** It repeats a superseded collection, but each one's report had the error, and the command fails for any reported error.

**Fix.** A report omits that error. The purge still fails with it if its last collection is superseded, so a regrouping that outlasts all 64 attempts has the old effect.

**Cost.** None.

**Test.** `TestPurgeOfOneObjectReportsNoCollectionThatItHasRepeated`.
