# A damaged record under `purges/` blocked every purge of its name

**Found by** an independent model test of the operator's tools.

**Symptom.** `purge --object` exited with 1 and `backup create` with 5, while `verify` exited with 0.

**Cause.** Every reader of the records failed for any one of them, and `verify` did not read them.

**Fix.** `verify` reports the kind `record`. A purge or `gc NAME` replaces the key with a record of unknown objects, as for a lost pack, so a purge with relatives is unverified unless it states its IDs.
A key that the store only fails to read counts as such a record, but is kept: the first fix deleted it, although it may be intact.

**Test.** `TestDamagedPurgeRecordStandsForUnknownObjects`, `TestUnreadablePurgeRecordIsKept`.

**Cost.** `verify` and `gc NAME` read the records.
