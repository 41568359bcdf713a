# The disk cache kept expired data

- **Found by** the core tester (a model).
- **Symptom.** 18 MB were still in the cache file 30 minutes after their last use, because another repository was cloned every 10 minutes.
- **Cause.** Expiry removed only index entries, and the file only when none was left.
- **Fix.** The file is closed 27 minutes after its creation. Punching holes would keep the young entries, but needs support from the platform and the file system.
- **Test.** `TestLaterWritesDoNotKeepExpiredDataOnDisk`.
- **Cost.** An entry lasts about 14 minutes on average, instead of 22.
