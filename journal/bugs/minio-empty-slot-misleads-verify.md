# An unreadable newest slot made `verify` call slot 1 missing on MinIO

**Found by.** The third operator tester (a model).

**How it showed.** The newest slot's metadata file was empty, as after a power cut. Instances served the earlier slots, but `verify` and `repair` exited with 5.

**Cause.** They listed one key to find the last slot. MinIO counts unreadable keys toward a page, and ends the listing if none is left. With 1 to 40 empty
files, every page of at most that size was empty and not truncated, so a page of two would only have moved the fault.

**Fix.** The second listing that confirms an empty page on MinIO asks for 1,000 keys. `verify` and full reads of the revocation list now confirm their listings, as
maintenance and `repo list` did.

**Test.** `TestUnreadableNewestSlotsHideNoEarlierSlot`.

**Cost.** On MinIO, one more GET and LIST for each of those listings.
