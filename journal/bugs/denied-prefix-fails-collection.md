# A policy that denied `rates/` failed collection, and `doctor` passed

**Found by** a model's reading of the prefixes that are new since 0.4.0, and reproduced with a proxy that answers 403 for one prefix.

**Symptom.** Every sweep logged `sweep failed`, and `gc` exited with 1 without its summary, before it had aborted the multipart uploads. `doctor` exited with 0.
A denied `erasures/` did not affect collection, but `doctor` missed it too.

**Cause.** The deletion of expired tickets was a required step, also where no token has a rate. `doctor` sent requests only under `probe/`.

**Fix.** A failure under `rates/` is a warning. `doctor` lists and reads an absent key under each top-level prefix, names those that fail, and exits with 5.

**Limit.** It misses a policy that denies only writes or deletions under one prefix. A test write there could be read by running instances and backups.

**Test.** `TestDeniedRateTicketsDoNotFailCollection`, and `TestDeniedPrefixIsNamed`, which takes the prefixes from the manual's table of keys.

**Cost.** 38 more requests for `doctor`, one at a time.
