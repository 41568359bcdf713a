# HAProxy answered 502 to every advertisement above 288 KiB

**Found by.** The push tester (a model).

**Symptom.** With no fault, nobody could push to a repository of 15,000 branches.

**Cause.** `wait-for-body` also ends when the buffer is full. The check for a truncated response then denied a healthy one, on every retry.

**Fix.** A response counts as truncated only if less than 288 KiB of it arrived. The buffer is 8 KiB larger, so that a full one always holds more than
that.

**Test.** `TestHAProxyForwardsResponsesAboveItsBufferSize` covers sizes on both sides of the limit.
