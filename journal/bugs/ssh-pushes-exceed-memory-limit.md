# Concurrent pushes over SSH or HTTP/2 exceeded the memory limit

- **Found by** the second clients tester, and by a test of a lead (both models).
- **Symptom.** With a limit of 256 MiB, 150 to 200 pushes of a few MiB reached 344-375 MiB over SSH, and up to 280 MiB over HTTP/2.
- **Cause.** Both libraries read a socket ahead of its request, by up to 2 and 1 MiB, while large pushes yield the CPU. Over SSH, the search for the pack's end held another 512 KiB, uncharged.
- **Fix.** A connection estimates its unread payload. While those of a listener exceed 1/32 of the limit, one with over 64 KiB is not read. Framing looks like
  payload to that estimate, so a pause ends after 250 ms if a request waits for input, and otherwise after 3 s. The search takes 96 KiB, charged as the body of an HTTP push is.
- **Rejected.** Charging each window: 4 GiB would then refuse the 256th push to one repository. x/crypto's window is not configurable.
- **Test.** `TestHTTP2BuffersLittleInputAheadOfSlowRequests`, `TestInputWithoutPayloadBlocksNoConnection`, `TestCopyIsChargedForItsBuffers`.
- **Cost.** In such an overload, the other requests of a paused connection wait too. One repository can receive [about 1,360 packs](ssh-admits-fewer-pushes.md) at once over SSH per GiB of the limit.
