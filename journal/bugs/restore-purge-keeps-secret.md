# A purge kept an upload from past the end of a restored log

**Found by** the operator tester (a model).

**Symptom.** After a restore, a purge exited with 0 while an upload from during the backup stored the secret.

**Cause.** A fence raises the floor only to its own slot, so it could not cover a higher base, and `listDeletable` dropped the key
silently.

**Fix.** Collection writes fences until the log has passed the base: 256 per sweep, and all of them in a purge. A purge fails with
a message if that takes more than 65,536.

**Test.** `TestUploadFromBeyondTheEndOfARestoredLogIsCollected`.

**What failed.** Deleting such a key without a fence would change the rule of deletion: a later repack with that base and content
has the same key.

**Cost.** One slot for each slot that the backup lacks.
