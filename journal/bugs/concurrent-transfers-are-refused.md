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
- **Test.** `TestHAProxyQueuesThePushesThatAnInstanceWouldRefuse`, `TestEachTransportAdmitsTheDocumentedPushCount`, `TestOnlyWritesAreReceivedWithoutRequestMemory`, `TestCopyWithoutRequestMemoryEndsAtTheChecksum`;
  `TestPushesBeyondTheRequestMemoryAreDelayed` is an expected failure.
- **Cost.** Only for pushes that were refused before: writes of 4 KiB, and a damaged pack over SSH is reported only once its client has closed the input, as git does.
