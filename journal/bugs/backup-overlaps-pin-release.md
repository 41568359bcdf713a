# Unpinned packs had no grace period

**Found by** the operator tester (a model).

**Symptom.** A deleted fork expired during a backup, and `verify` called the restored source damaged.

**Cause.** Collection finds recent retirements in the log, and an `unpin` names no pack.

**Fix.** Before it releases a pin, collection stores the covered keys under `derived/NAME/unpinned/`. A collection that sees a
recent `unpin` reads those lists, and defers their packs and Git LFS prefixes. The expiry of a deleted repository whose name is
free still deletes at once.

**Test.** `TestPinnedKeysOutliveTheirPinByTheGracePeriod`.

**What failed.** Deferring every pack after any `unpin` would starve a template whose forks expire continuously.

**Cost.** Such packs stay one more grace period. A release that frees packs costs one PUT, and the next visits one listing.
