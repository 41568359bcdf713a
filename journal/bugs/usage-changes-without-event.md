# The manual advised reading the stored bytes only after a webhook

**Found by** an independent model test of off-boarding.

**Symptom.** A report that followed that advice had 432 bytes for a repository with 5 MB of Git LFS objects, and kept 5 MB for one that a pruning had reduced.

**Cause.** An upload without a push, a repack and a pruning change the bytes, and by design are no events. The fields themselves were right.

**Fix.** The manual no longer gives that advice, and names those changes. New kinds of events would reach every existing consumer.

**Test.** None; only the manual changed.

**Cost.** A report must read every repository.
