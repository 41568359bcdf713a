# An applied write was reported as above the write rate

**Found by** an independent model review of the design.

**Symptom.** HAProxy repeated an applied push on an instance where the subject's budget was spent. Git printed only the rejection. API writes did the same.

**Cause.** The rate was checked before the key.

**Fix.** A keyed write above the rate first looks for a verdict, and if there is one, takes the ordinary path, which replays it. Otherwise it is refused, with a message that another copy may be applied.

**Test.** `TestCopyOfEachWriteGetsItsVerdictAboveTheWriteRate`, `TestWriteAboveTheRateIsAppliedLaterWithTheSameKey`.

**Rejected.** Recording the refusal. It would cost the store the writes that the limit saves, and a client that obeys `Retry-After` with the same key would be refused for 10 minutes.

**Cost.** A refused keyed write reads the log, and the API receives its body.
