# Revocation failed at 10,000 entries

**Found by.** Known from the manual.

**How it showed.** `token revoke` exited with an error, and the leaked token stayed valid.

**Cause.** The limit bounded the stored bytes, since every revision repeats the list.

**Fix.** There is no limit. Release 0.2.0 reads a longer list too.

**Test.** `TestLongListAcceptsEveryEntryAndOmitsExpiredOnes`, which replaces the test of the refusal.

**Notes.** Cost: by calculation, 100,000 permanent entries take about 3 MB per revision, and 150 GB for all of their revisions.
