# Lists and collection trusted an incomplete listing of MinIO (partly open)

**Found by** the core tester (a model), as a lead of [the empty listing of a log](minio-file-limit.md).

**Symptom.** While MinIO was at its limit of open files, the list of repositories was empty, with status 200. A purge could likewise miss a pack,
and a collection a recorded retention period.

**Cause.** MinIO skips whatever it cannot open, and reports no error. No read can find an unknown key.

**Fix.** On MinIO, administration and maintenance list each page twice, and take the union. Between the two they read a key, which fails until files can be opened again.

**Open.** If MinIO reaches its limit again between that read and the second listing, all three answers equal those of a bucket without the keys. More rounds
only make that rarer. rclone lists once, so a backup runs each command twice.

**A purge** needs no listing for the packs that it has removed from the state itself. It now reads each that the listing lacks, and deletes it unless the store reports it absent, at one GET each:
`TestPurgeDeletesAPackThatEveryListingOmits`. That leaves the keys that no state names, such as the upload of a rejected push, or a pack that an earlier run has retired. For those the argument above holds.

**Test.** `objstore/list_confirmation_test.go`, whose `TestConfirmedListingIsCompleteAfterTwoExhaustions` is expected to fail, and `TestListAndPurgeDoNotTrustOneEmptyListing`.

**Cost.** On MinIO, three round trips in place of one for each of those pages. Pushes and fetches are unchanged.
