# A clone pack above the spool size made other pushes fail

**Found by.** A tester of the fixes (a model).

**How it showed.** With a spool of 128 MiB, another namespace's push of a fifth of it got 503.

**Cause.** A regression of [the fix for such packs](packs-above-spool-size.md): the window took the repository's whole share.

**Fix.** It takes half of that share. With a quarter, the parts of an upload did not fit in a spool of 64 MiB.

**Test.** `TestPackLargerThanTheSpoolLeavesMostOfItToPushes`.
