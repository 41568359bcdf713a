# Small pushes starved a push of 400,000 refs

**Found by** the core tester (a model). It committed only after they had stopped.

**Cause.** Its slot took seconds, and always lost to a takeover. Small slots then halved the extension of the timeout.

**Fix.** Under contention, a slot with 512 KiB of large manifests follows a small one, possibly empty, that extends the timeouts by 0.3 s
per MB, or by twice the duration of a lost attempt. A large manifest also gets a longer window. The reproduction's push took 8.9 s.

**Test.** `TestSmallPushesDoNotStarveALargeManifest`.

**Cost.** One more slot. Other pushes wait for the large one: up to 4.0 s in the reproduction, against 2 s before.
