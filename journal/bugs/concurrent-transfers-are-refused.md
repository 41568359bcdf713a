# Pushes beyond about 8,000 at once per GiB, or 3,700 over SSH, are refused (partly fixed)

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
- **Queue.** A push over HTTP/1.1 now waits before its body is read, and one over SSH before its advertisement, when its client has sent nothing that SSH could buffer. It keeps its admission until its report.
  At 256 MiB, with packs of 270 KB and one run each:

  | Pushes to one repository | Before | With the queue |
  |---|---|---|
  | HTTP, stalled in their bodies | 1,023 of 1,500 accepted, 241 MiB | 2,047 of 2,100, 242 MiB |
  | SSH, stalled | 596 of 1,500, 242 MiB | 930 of 930, 244 MiB |
  | HTTP, not stalled | 2,500 of 2,500, **393 MiB** | 2,040 of 2,040, 244 MiB |

  Another namespace's push took 0.3 s meanwhile. Real git waited behind stalled pushes, over both transports, and succeeded.
  The third row was a further bug: a received push was charged nothing while it waited for memory or for the log.
- **What failed.** A queue without a bound refused nothing, but 3,000 pushes took 272 MiB, and 484 MiB if the admission ended with the body. A bound of 2,730 took 279 MiB.
- **Why no queue removes the limit.** A waiting push holds about 32 KiB over HTTP and 72 KiB over SSH, and a file descriptor. So some count exceeds any memory, unless the instance refuses it or stops accepting from all tenants.
  A push over HTTP/2 does not wait: its unread body would fill the connection's window, which the bodies of admitted pushes need. It keeps the limit of 4,000 per GiB, and is not charged after its body.
- **Test.** `TestPushesBeyondTheRequestMemoryAreDelayed`, `TestQueuedPushReadsNoInputAndUndoesNoRollback`, `TestQueuedPushWaitsBeforeItsAdvertisement`, `TestEachTransportAdmitsTheDocumentedPushCount`,
  `TestOnlyWritesAreReceivedWithoutRequestMemory`, `TestCopyWithoutRequestMemoryEndsAtTheChecksum`; `TestPushesBeyondTheMemoryOfTheQueueAreDelayed` is an expected failure.
- **Cost.** Without buffers: writes of 4 KiB, and a damaged pack over SSH is reported only once its client has closed the input, as git does.
  One repository runs 2,048 pushes at once per GiB, or 1,024 over SSH, where a push also counts during its pre-push hook. Further ones wait, over HTTP without keepalives, so a proxy may time out.
  A burst above the queue's bound is refused even if its bodies arrive at once; it was accepted before, far above the memory limit.
