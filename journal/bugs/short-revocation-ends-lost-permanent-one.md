# A short revocation ended a permanent one that the store had lost

**Found by.** The sixth tester of changes (a model).

**How it showed.** A running instance accepted the token once the later, short revocation had expired.

**Cause.** The [previous fix](replace-ignored-after-list-rewrite.md) took every later entry for a replacement.

**Fix.** The list records `--replace` in an optional field. Without it, a lost entry is dropped only for one that lasts as long.

**Test.** `TestShortRevocationKeepsAPermanentEntryOfALostRevision`.
