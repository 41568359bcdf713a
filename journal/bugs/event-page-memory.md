# Event pages exceeded the memory limit

- **Found by:** the stress tester (a model).
- **Symptom:** 30 concurrent pages of 900 events with push options of 30 kB took 1.7 GiB.
- **Cause:** A page had no limit in bytes, and reserved nothing in a repository with few refs.
- **Fix:** A page ends after 1 MiB of users' text, and reserves 1 MiB for each slot that it may read at once, up to 32. That is an estimate:
  the size of a slot is unknown until it is read.
- **Test:** `TestEventPagesAreLimitedInBytesAndWaitForMemory`.
- **Cost:** Readers that catch up now queue for memory.
