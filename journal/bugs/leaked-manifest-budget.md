# A stopped committer kept an instance from adopting large manifests

**Found by** an independent model test of the log. After one takeover during a push of 200,000 refs, an instance adopted no manifest above 256 KiB in any repository. A push of 5,000 tags waited until the load stopped.

**Cause.** All committers of a log shared one queue of events. The read of a manifest outlived its committer, the next one ran its event, and that charged the process's budget through the discarded queue of uploads.

**Fix.** Each committer has its own queue of events, which ends with it.

**Cost.** None.

**Test.** `TestReadThatOutlivesItsDriverChargesNoManifest`.
