# On MinIO, `repair` could not handle a damaged slot or upload

**Found by** the developers (models), as a lead, and repeated on MinIO with one flipped bit. `repair` exited with 1 and "object store unavailable", with no remedy.

**Cause.** MinIO verifies its own checksum, and answers with 503 or a truncated body. `repair` recognized only damaged bytes.

**Fix.** A key is unreadable if its reads fail for the retry period, and once more after the store has served a slot. That is no proof, since a drive may return, so the operator decides:

| Unreadable key | Result |
|---|---|
| A slot | It is rebuilt and printed as ambiguous. `--force` overwrites it, if it is still unreadable. |
| An upload whose pack the repaired log needs, or whose manifest is not in its key | Exit code 5, even with `--force`, and the advice to restore or delete that key |
| Another upload | Its manifest is taken from its key |

**Test.** `repair/unreadable_test.go`.

**Mistake.** The first draft left an unreadable pack to the check of the closure, which `--force` skips.

**Cost.** None on an intact store.
