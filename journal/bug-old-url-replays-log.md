# A redirect through a reused name reads that name's log (open)

**Found by** the second tester of changes (a model).

**Symptom.** After two renames and a reuse of the middle name, a cold instance took 6.2 s to answer on the first URL, for a log of
2,500 slots.

**Cause.** The [check of each hop](bug-redirect-leads-to-unrelated-repository.md) needs the creations and deletions of the middle
name, and no checkpoint holds them.

**Fix.** None. The answer is right, and the scan is cached while the name is in use. Updating the remote's URL avoids it.

**Test.** `TestRedirectThroughAReusedNameDoesNotReadItsWholeLog`, as an expected failure.

**What failed.** A pin gives the slot of a rename, but does not show which repository held the name then. A checkpoint that lists
the incarnations would, and needs a new format version.

**Cost.** Not applicable.
