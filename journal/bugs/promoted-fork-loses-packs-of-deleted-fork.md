# After a backup across the promotion of a fork, a deleted fork lost its packs

**Found by** a model, with generated scenarios for the fix of [a cycle of pins](pin-cycle-keeps-deleted-repository.md). It was shown on the memory store only.

**How it showed.** A backup lacked the log of A, whose fork B had been renamed to A. Another fork, C, was deleted. After the restore, one `gc` created A again, and A was then renamed, or deleted and restored. Sweeps deleted the packs of C, which could still be restored.

**Cause.** C was collected before A existed, so it got no replacement pin, and only the announcement of its lost pin led the collection of A to it. That announcement was kept only while C needed an unprotected key. A had inherited its own keys back from B, so they counted as protected, and the announcement was deleted before A retired them.

**Fix.** The announcement also stays while a descendant needs a key that the name stores itself and has inherited.

**Test.** `TestPromotionOfAForkDuringABackupKeepsADeletedForkRestorable`.

**Cost.** Sweeps keep visiting that name until the descendant no longer needs those keys.
