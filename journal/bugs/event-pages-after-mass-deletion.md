# Event pages exceeded the memory limit after a mass deletion

- **Found by** a reading of the code (a model).
- **Symptom.** After 100,000 refs were pushed and deleted, 30 concurrent pages took an instance with a limit of 256 MiB past 1 GiB.
- **Cause.** A page estimated its slots from the current number of refs, and read up to 32 ahead whatever their size.
- **Fix.** A page first gets the sizes of its slots, ends before 32 consecutive ones exceed 2 MiB, and reserves 16 times their size. The peak is now 114 MiB.
- **Test.** `TestEventPagesAfterMassDeletionReserveMemoryForTheirSlots`.
- **Cost.** One LIST and one round trip for a page whose slots are not among the instance's recent ones.
