# The write rate counted per instance

**Found by** a review of the manual, which stated it as a limit.

**Symptom.** Six instances admitted 60 of 90 immediate creations for a token with `--max-writes-per-minute 10`, and would go on admitting 60 a minute. Through 200 instances the limit limits nothing.

**Cause.** Each instance had only its own token bucket, to save a request to the store.

**Fix.** The instance's bucket stays, and refuses a flood without a store request. A write that it admits must also create a ticket in the store. Time is divided into periods of one write each, and a write may take any free ticket of the last two minutes.
That is a token bucket whose state is the set of keys, and needs only put-if-absent and LIST. A claim chooses at random among the oldest free tickets, and lists them after a collision. An instance remembers how far they are taken,
so a client above its rate causes at most one attempt per instance and concurrent request in each period. The six instances now admit 20, and then 10 a minute. Sweeps delete the tickets. Release 0.4.0 ignores them.

If the store fails, the write is admitted under the instance's bucket, as before: a limit on the rate should not fail a valid write.

**Test.** `TestInstancesShareTheWriteRate` (100 writes instead of at most 7 without the fix) and the others in `shared_rate_test.go`; `TestSweepDeletesOnlyExpiredRateTickets`.

**Failed variants.**

- A shared budget of one minute, which equals the instance's, refused a client that stayed within 300 writes a minute, because the random choice lets some tickets expire. It also failed `TestCopyOfEachWriteGetsItsVerdictAboveTheWriteRate`, which spends the budget of two instances. A request that a proxy repeats on a second instance counts twice, so the shared budget holds two minutes.
- With retry times for Git LFS uploads chosen per instance, 4 instances told four times too many uploads to return, and 150 uploads exhausted the 8 retries of git-lfs. Retry times are therefore tickets too.
- At first that held only for uploads that the shared budget refused. A model's repetition of the test showed a ninth retry in 5 of 1,000 runs on two instances, whose own budgets gave out the same times. Every delay above a minute now has a ticket, and 1,000 runs need 5 retries at most.

**Cost.** Only tokens with a rate pay: one PUT per write, in sequence, and a part of a batched DELETE. Every sweep sends one more LIST. A collision adds a GET, a LIST and another PUT. In the model, 300 simultaneous writes of one subject through 200 instances, at a rate of 300 and 50 ms per request, each took under 3 s. Pushes above the rate poll the store while they wait: 300 clients above a rate of 300 for 30 s caused 8,134 LISTs and 9,615 PUTs for 793 accepted pushes, against 1,391 and 3,029 for 1,796 before, and a refusal took 9.4 s instead of none. Another tenant was not slowed.
