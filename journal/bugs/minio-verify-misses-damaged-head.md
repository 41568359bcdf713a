# On MinIO, `verify` and `repair` missed a slot with damaged metadata

**Found by.** A tester of the fixes (a model).

**How it showed.** After one flipped bit in `xl.meta` of the newest slot, `verify` printed "ok" and `repair` "no gap", while instances answered 503.
For an older slot, `repair --force` failed without a remedy.

**Cause.** MinIO omits such a key from listings, and fails its reads and conditional writes. Both commands trusted the listing.

**Fix.** Both read the slots after the listed head, and `repair` also the first 64 in gaps. A slot whose reads fail counts as stored and unreadable:
`verify` fails with the store's error, and `repair --force` overwrites it.

**Test.** `TestUnlistedUnreadableSlotIsReportedAndRebuilt`.
