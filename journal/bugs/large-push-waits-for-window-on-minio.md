# On MinIO, a push above 4 MiB at the start of a burst waited for its whole window

**Found by** an independent model test of the commit protocol. Without a fault, at 30-80 ms per request, a push of 6 MiB took 18 s instead of 0.6 s.

**Cause.** A regression of two fixes. With the profiles that skip syncs, [no timestamp clears an upload](combiner-commits-damaged-upload.md), so every upload at the start of a burst may be damaged,
and the combiner left a large first announcement to its author. But the writer of a slot ends [its read-back](minio-combiner-builds-on-overwritten-slot.md) first, and so wins the next race.
The push committed only after up to 48 slots of 6 round trips each.

**Fix.** With those profiles the combiner verifies a first announcement of any size, in ranges of 4 MiB. It stops once the upload is decided or expired.
In the last slots of the window, where a pending read stops its writes, it gives up after the eighth range.

**A failed attempt.** Giving up in those slots at once refused a pack of 6 MiB that a listing had found late.

**A second cause.** The first test still failed now and then, with one busy instance. That instance writes directly, and listed only the uploads of the last 3 slots, so it missed
any upload that took longer to store. With one sequential client it listed only every 16 slots, because the read-back hid that its writes were back to back.
On a store with a read-back it now lists the whole window beside each write that follows its own read-back within 20 round trips.
A first limit of 8 round trips from the write failed 2 of 935 runs, in which the clients were in lockstep. With one client, the author lost at pauses of up to 11 round trips.

**The same delay for a deletion** was [fixed later](deletion-waits-for-window-on-minio.md).

**Test.** `TestLargePushAtTheStartOfABurstCommitsInItsFirstWindow`, `TestSlowUploadBesideOneBusyInstanceCommitsInItsFirstWindow`,
`TestLargeFirstAnnouncementIsVerifiedIfTheStoreMayLoseWrites`, `TestSlowVerificationEndsWithTheWindow`.

**Cost.** A combiner downloads each large upload that precedes its start or a failed request, at one round trip per 4 MiB. On a store with a read-back, a lone busy instance sends one listing of up to 24 keys per slot. No limit of `commitload` changed.
