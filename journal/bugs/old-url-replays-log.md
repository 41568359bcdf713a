# A redirect through a reused name reads that name's log

**Found by** the second tester of changes (a model).

**Symptom.** After two renames and a reuse of the middle name, a cold instance took 6.2 s to answer on the first URL, for a log of
2,500 slots.

**Cause.** The [check of each hop](redirect-leads-to-unrelated-repository.md) needs the creations and deletions of the middle
name, and no checkpoint holds them.

**Fix.** A deletion or redirect now states the repository's creation as its observed slot. That gives the same verdict under the released rules, and
an accepted one proves that no creation or deletion lies between the two slots. A backward search therefore skips each repository of the name.
A restore keeps the origin of a renamed repository in its settings, so the search ends at the last restore with that origin.
For a rename by 0.2.0, the search skips back to the oldest pack that the rename pinned, because a deletion would have removed it (`TestRedirectSkipsTheSlotsAfterTheOldestPackOfARename`).

**Test.** `TestRedirectThroughAReusedNameDoesNotReadItsWholeLog`, `TestRedirectThroughARestoredAndReusedNameDoesNotReadItsWholeLog`.
`TestRedirectThroughARenameOfAnEarlierReleaseDoesNotReadItsWholeLog` is expected to fail.

**What failed.** A pin gives the slot of a rename, but does not show which repository held the name then. A search that ended at that rename passed the
expected failure, but redirected to an unrelated repository in `TestRedirectIgnoresTheRenameOfALaterRepositoryByAnEarlierRelease`. A checkpoint that lists
the incarnations would need a new format version.

**Cost.** One round trip per later repository of the name, also on a warm instance. The cached scan of the whole log remains if 0.1.0 made the second
rename, or 0.2.0 did after a full repack: no stored value then shows that the slots before it hold no deletion.
