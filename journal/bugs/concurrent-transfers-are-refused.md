# Pushes beyond about 4,000 concurrent transfers per GiB, or 2,300 over SSH, are refused (open)

- **Found by** the model that fixed [the lower limit of SSH](ssh-admits-fewer-pushes.md).
- **Symptom.** At `--memory-limit 256MiB`, 109 of 450 pushes whose packs arrived at once for one repository got `server overloaded`, and were not delayed.
  Waiting fetches use the same memory, and could lower that limit of 341 pushes to 21.
- **Cause.** The buffers of a transfer are charged to the memory of waiting requests, for which nothing queues.
- **Tried first.** `pack.Copy` queued for its buffers. All 450 pushes of 2 MB over SSH passed a pause of 45 s, but the instance reached 419 of 256 MiB:
  SSH keeps reading a waiting push's input into its window. Undone, since a killed instance fails every push.
- **Partial fix.** A write that gets no buffers goes straight to disk, and only its connection is charged, to a share that no read uses.
  Over SSH the pack's end is then found by its checksum, without an inflater. At 256 MiB, 1,020 stalled pushes over HTTP passed with a peak of 235 MiB, and 595 over SSH with 238 MiB.
- **Why a limit remains.** A push that waits still has its connection, of about 50 KiB over HTTP and over twice that over SSH. With a larger share, 850 pushes over SSH reached 272 MiB.
  Only a connection that is not yet accepted costs nothing, and its repository is unknown, so that queue would stop all tenants and the health checks.
  The share that runs out already pays for little but those connections, so a queue would only be a larger share. One process can have two of: no refusal, bounded memory, and isolation of tenants.
- **Backpressure.** 1,500 pushes of 270 KB stalled in their bodies on one instance of 256 MiB, one run each. Directly, 477 were refused.
  A prototype that accepted no connection while 700 requests ran refused none, but `/readyz` got no answer in 5 s: one tenant could stop the instance. Not kept.
- **Fix behind HAProxy.** It counts a repository's unbuffered writes, and queues those beyond 1,000. None was refused, `/readyz` took 13 ms, and the peak was 244 MiB.
  `maxconn` on each server was not used: event streams never end, and would fill it. SSH and other balancers keep the limit.
- **A queue, built and undone.** A push over HTTP/1.1 waited before its body was read, and one over SSH before its advertisement, so that SSH buffered nothing. It kept its admission until its report.
  At 256 MiB, with packs of 270 KB and one run each:

  | Pushes to one repository | No queue | Queue without a bound | Queue of a quarter of the limit |
  |---|---|---|---|
  | HTTP, stalled in their bodies | 1,023 of 1,500 accepted, 241 MiB | all 3,000, 272 MiB | 2,047 of 2,100, 242 MiB |
  | SSH, stalled | 596 of 1,500, 242 MiB | all 1,500, 245 MiB | all 930, 244 MiB |
  | HTTP, not stalled | all 2,500, 393 MiB | | all 2,040, 244 MiB |

  If the admission ended with the body, 3,000 pushes took 484 MiB. A waiting push holds about 32 KiB over HTTP and 72 KiB over SSH, so the bounded queue only doubled the limit.
  A tester of changes (a model) then found two faults in plain use, both below the old limit. 270 pushes over SSH whose pre-push hook also pushes deadlocked for good.
  And behind 520 slow uploads a small push got 504 from HAProxy after 107 s, in place of 0.3 s: HTTP has no keepalive before the body is read. Both are worse than a refusal that says "retry later".
  HTTP/2 was left out, because the unread body of a waiting push would fill the window that the connection's other pushes need.
- **Found on the way, open.** The third row: a push whose pack has arrived is charged nothing while it waits for memory or for the log. The queue fixed that. A plain charge would refuse more pushes.
- **Test.** `TestEachTransportAdmitsTheDocumentedPushCount`, `TestOnlyWritesAreReceivedWithoutRequestMemory`, `TestCopyWithoutRequestMemoryEndsAtTheChecksum`;
  `TestPushesBeyondTheRequestMemoryAreDelayed` and `TestReceivedPushIsChargedWhileItWaits` are expected failures.
- **Cost.** Only for pushes that were refused before: writes of 4 KiB, and a damaged pack over SSH is reported only once its client has closed the input, as git does.
