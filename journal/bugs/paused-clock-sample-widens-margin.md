# A response that was read after a pause widened the margin of late writes

**Found by** an independent check (a model). A record run refused a valid write whose change preceded the pause by more than the documented 2 s.

**Cause.** A slot provably precedes an arrival if its modification time plus 1 s is not after the lower bound of the store's clock. That bound lags by up to 2 s for the `Date` header, 0.25 s for
the start of the pause, and the time until the instance read the last response. A response in flight during a pause added the whole pause, up to 10 s, so the true margin was 13.25 s.

**Fix.** A sample keeps the previous lower bound as far as the duration of its request explains the difference. The margin is 3.25 s plus one ordinary response. A step of the store's clock still shows in the next sample.

**Test.** `TestDelayedResponseDoesNotLowerTheMinimumStoreTime`.
