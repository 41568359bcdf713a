# SSH refused pushes that HTTP admitted

- **Found by** a lead that a model reproduced with stock git, through a proxy that pauses every transfer.
- **Symptom.** At `--memory-limit 256MiB`, 73 of 300 concurrent pushes to one repository got `server overloaded` over SSH. HTTP and 0.2.0 refused none.
- **Cause.** [An earlier fix](ssh-pushes-exceed-memory-limit.md) charged each arriving pack 144 KiB, against 96 KiB over HTTP: a limit of 227, not 341.
- **Fix.** The inflater's buffer has 48 KiB and the spool's 16 KiB, in place of 64 each, and the charge is 96 KiB. 340 pushes of 2 MB pass, with a peak of 216 MiB.
  That limit [was raised later](concurrent-transfers-are-refused.md).
- **Test.** `TestEachTransportAdmitsTheDocumentedPushCount`.
- **Cost.** Over SSH, a pack needs a temporary file from 16 KiB, not 64, and is written in smaller pieces. Not benchmarked.
