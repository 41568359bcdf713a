# Pushes beyond about 1,360 concurrent transfers per GiB are refused (open)

- **Found by** the model that fixed [the lower limit of SSH](bug-ssh-admits-fewer-pushes.md).
- **Symptom.** At `--memory-limit 256MiB`, 109 of 450 pushes whose packs arrive at once for one repository get `server overloaded`, and are not delayed.
  0.2.0 does the same over HTTP. Over SSH it accepted all, with a peak of 279 MiB.
- **Cause.** The buffers of a transfer are charged to the memory of waiting requests, for which nothing queues.
- **Tried.** `pack.Copy` queued for its buffers. All 450 pushes of 2 MB over SSH passed a pause of 45 s, but the instance reached 419 of 256 MiB:
  SSH keeps reading a waiting push's input into its window. Undone, since a killed instance fails every push. A queue was not tried for HTTP/1.1:
  a waiting connection is estimated at 64 KiB, so it would raise the limit by only half.
- **Test.** `TestPushesBeyondTheRequestMemoryAreDelayed`, an expected failure.
