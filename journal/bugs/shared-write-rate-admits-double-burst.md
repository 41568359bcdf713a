# Several instances admit a burst of twice the write rate (open)

**Found by** a model's review of the checks that [the shared rate](write-rate-counts-per-instance.md) had changed.

**Symptom.** After a quiet period, 30 instances admit 20 writes at once for a token with `--max-writes-per-minute 10`, and then 10 a minute. One instance admits 10.
The manual states this, and release 0.4.0 admitted 10 per instance.

**Cause.** The shared budget holds two minutes of tickets. The second minute is slack for tickets that expire unused, and for requests that a proxy repeats.

**Failed attempts.** Each had a budget of one minute, ended the double burst, and refused or delayed valid use. They ran 20 times in the tests' model, with 200 instances and 50 ms per request.

| A claim chooses | Of 100 writes within a rate of 120, 20 s after a burst of 60 | A burst of 300 at a rate of 300, and then that rate | The repetition of a budget's last push |
|---|---|---|---|
| At random among the oldest free tickets, as before | 87 to 94 admitted | Fails `TestClientWithinItsRateIsNeverRefused` | Refused |
| The oldest, and among twice as many after each collision | 96 to 99 admitted, in 15 runs | The same | Refused |
| Always the oldest | All admitted | Waits of up to 36 s, and 119 of 1,500 writes refused, in one run | Refused |

A choice at random leaves old tickets free, which expire, so the budget loses writes that the client never sent. A choice without it admits one write per round of requests.
And an instance that dies after its claim has used a ticket: at a rate of 1, the push that the proxy repeats was refused for a minute, although the client had sent one.

**Not built.** Computing the exact budget from the tickets' modification times would replace the expired tickets, but not that of the dead instance. Without an idempotency key, its repetition equals
a further write, so no exact budget admits the one and refuses the other. With a key it would need a second stored object per write, bound to a body that the API reads only after the rate.

**While the store fails,** each instance applies the rate alone. That is what release 0.4.0 promised at all times. Refusing instead would fail valid writes whenever only `rates/` is slow or denied, so it stays.

**Test.** `TestInstancesAdmitABurstOfOneMinute` is expected to fail. `TestSecondBurstWithinTheRateIsAdmitted` and `TestRepetitionOfTheLastWriteWithinTheRateIsAdmitted` hold the valid use that the attempts broke.

**Cost.** None. The code is unchanged.
