# One flipped bit in a checkpoint made a repository unreadable on MinIO

**Found by** the core tester (a model). Every cold clone got 503.

**Cause.** MinIO verifies its own checksum and answers 503. Readers fell back only for absent or damaged bytes.

**Fix.** A checkpoint, ref table or tail counts as damaged after 7 consecutive server errors, if the store served the first slot after each.
That read tells one bad object from an outage.

**Test.** `repolog/derived_read_test.go`.

**Wrong guesses and alternatives.** Skipping a checkpoint after any failure would replay whole logs after each outage.

**Cost.** One GET after each server error on those keys.
