# Slow readers of a large page of events blocked clones

**Found by** an independent model test of clients and proxies.

**Symptom.** A repository's first event had 50,000 refs, so its page had 7 MB. At `--memory-limit 256MiB`, seven clients that read it at 64 KiB/s made a clone get 503 after 50 s.

**Cause.** `writeEncoded` kept the body's reservation during one blocking write. Only downloads, streams and pages above 1 MiB went through `clientio.Output`.

**Fix.** Every JSON response above 16 KiB does, by `writeReserved`, which streams share. The wait for the client begins after the body and the reservation are released.

**Test.** `TestStalledEventPageHoldsNoContendedMemory`. Without the fix, 204,800 bytes stay reserved.

**Cost.** Unless the memory is nearly idle, such a response takes a goroutine and one more copy. It was not timed.
