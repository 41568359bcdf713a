# An instance took its own claim of a repack for another's

**Found by** an independent model test of maintenance, as a lead from one `gc` that waited 100 s.

**Symptom.** After a lost reply, the takeover of a repack came up to 40 s later than the promised 50 s.

**Cause.** Claims were empty, so the retry of a creation could not recognize its first attempt.

**Fix.** A first claim holds a random number, which a failed creation compares. No release reads the content otherwise.

**Test.** `TestLostReplyOfAClaimDoesNotDelayATakeover`.

**Cost.** One GET for each claim that another instance holds.
