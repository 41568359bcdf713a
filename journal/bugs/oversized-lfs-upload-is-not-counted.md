# An oversized Git LFS upload did not count toward the write rate

**Found by.** A lead of an independent model test of access control.

**How it showed.** A token with `--max-writes-per-minute` sent any number of uploads above its size limit, although the rate covers writes "accepted or not".

**Cause.** The size was checked first.

**Fix.** The upload is counted first.

**Test.** `TestOversizedUploadCountsTowardTheWriteRate`.

**Cost.** A refused upload uses one write of the rate.
