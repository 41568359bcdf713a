# Two kinds of maintenance record had no checksum, and one could fail every collection

**Found by** a review (by a model). No release had these records.

**Symptom.** A damaged record under `unpinned/` ended the grace period of its packs, and one under `multipart/` hid its upload from a purge.
A `multipart/` record that the store could not read failed every `gc`, which then aborted no upload.

**Fix.** Both have the frame of the other values. A plain one is accepted if it hashes to its key. A damaged `unpinned/` record fails the collection of its
repository until its grace period ends. An unreadable `multipart/` record is a warning, and the other uploads are aborted. A purge still fails for it,
because it cannot prove that no upload remains, and names the key to delete.

**Test.** `TestUnpinnedPackOutlivesAnyFormOfItsRecord`, `TestUnreadableUploadRecordFailsOnlyAPurge`, `TestUnreadableUploadRecordDoesNotHideTheOthers`.

**Cost.** None.
