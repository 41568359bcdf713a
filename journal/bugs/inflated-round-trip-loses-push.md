# On MinIO, a read error lost a push although no request was delayed

**Found by** an independent model test of the commit protocol. The store had earlier throttled another repository on the competing instance.

**Cause.** A proof of absence was valid for 1.5 of the instance's own round trips, whose mean includes retries. It trusted a proof for a second, while the other instance read its slot back after 0.2 s.
The same mistake was in a second place: after the proof, a write could wait for any time in the instance's limiter, or for a connection.

**Fix.** A proof was also requested within 100 ms, the margin of every read-back, or answered within 50 ms. A write that has waited for 50 ms reads its slot again as the last step before it is sent.

**Test.** `TestSlowEarlierWritesDoNotExtendTheProofOfAbsence`, `TestSlotWriteThatWaitsInTheInstanceRenewsItsProofOfAbsence`.

**Cost.** On a store with a read-back and a round trip above about 70 ms, some slots take one more GET and round trip. No limit of `commitload` changed.
