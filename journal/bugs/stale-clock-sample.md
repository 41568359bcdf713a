# One wrong `Date` of the store made an instance refuse valid tokens

**Found by.** The stress tester (a model).

**How it showed.** After one response was dated 2 hours ahead, tokens got 401 until the next sweep.

**Cause.** A refused token causes no store request, so no later sample corrected the clock.

**Fix.** While the clock is corrected by a sample, reading it for a credential also starts the read of the revocation list if that is due, at most
once per 6 s.

**Test.** `TestRefusedTokensCorrectAWrongSampleOfTheStoreClock`.
