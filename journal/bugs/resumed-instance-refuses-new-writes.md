# A resumed instance refused new writes

**Found by** a tester (a model) of [the fix for paused instances](paused-socket-undoes-rollback.md), which caused it.

**Symptom.** A merge, a `restore-ref` and a push to a deleted name failed, although they were first sent 0.3 s after a pause.

**Cause.** Every request of the next 2 s dated from the start of the pause. For the merge, the index also took the deletion of a 17th branch as a rewind of any branch.

**Fix.** In those 2 s the server asks the kernel when the connection last received data (`TCP_INFO`), on accepting it and for each request. A request is new if that was
at least 100 ms after the pause. The margin covers a body that continues once the receive buffer drains. A match on a ref after the 16th is [confirmed in its slot](paused-push-still-undoes-rollback.md).

A load test once saw a push of three refs refused beside a pause. That run was not reduced, but the search could pair an old rollback of one ref with a recent change of another.
It now confirms a match ref by ref, for up to 16 refs. A second pause of 2 to 3 s now extends the first, where it used to end the 2 s.

A tester (a model) then showed that a push above 1 MiB undid a rollback again, because only git's probe waits and the push follows its response.
After a probe that waited, all chunked pushes of the 2 s date from the pause.

**Test.** `TestChunkedPushDatesFromThePauseOfItsProbe`, `TestPushAtAPausedInstanceIgnoresAnEarlierRollbackOfAnotherRef`, `TestShorterSecondPauseExtendsTheFirst`, `TestOnlyRequestsThatWaitedDateFromThePause` and `TestLastInputTimeDoesNotAdvanceWithARead`.

**Cost.** New requests still date from the pause in its first 100 ms. So do those of the 2 s on an HTTP/2 connection that had waiting input, and on systems other than Linux.
A waiting request counts as new if its handler starts over 100 ms after the pause and its connection has received more data by then.
