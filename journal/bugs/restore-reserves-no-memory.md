# A repository restore reserved no memory

- **Found by** a model that read the code. It was not measured on an instance.
- **Cause.** A restore loads a past state and submits an operation with all of its refs, as a fork does, but only the fork reserved memory for that.
- **Fix.** It reserves 32 MiB for the load, and then what the refs need. If that is more, it drops the state while it waits, and loads it again.
- **Test.** `TestRestoreReservesMemoryForItsRefs`.
- **Cost.** A restore of more than about 43,000 refs loads its state twice, which replays the log twice for an earlier slot.
