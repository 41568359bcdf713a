# One profile for a store's defects

**Problem.** Two flags on listing pages said that a store may omit keys or ignore conditions. A model-labelled review found 21 files that used them or
their helpers, and three separate defenses against overwrites. An operator could neither enable them behind a proxy nor disable them on a patched MinIO.

| Option | Result |
|---|---|
| A wrapper that hides each defect | Works for omitted keys (`ConfirmListings`) and corrupt objects (`CorruptionCheck`). A slower `Create` cannot hide overwrites: followers learn verdicts by GET. |
| A profile in each constructor's options | A caller that forgets it gets the zero value, which has no defense. |
| A request in `Open` that identifies the store | One more round trip for each command, and `doctor` could not open a broken store. |
| **`Store.GetProfile`**, from a name, the host or the first response | Chosen. Every wrapper passes it on, and it costs no request. |

Only the host selects `aws`: other stores may imitate its `Server` header, and that profile has no defense.

## A lost revocation

Two delayed overwrites could remove an acknowledged entry, and more read-backs only raise that number. A key for each entry needs 20 listing pages
at 20,000 entries, and trusts listings alone. Now a writer also stores its whole list under the content's hash, and then deletes the copies that it merged.
So some copy always holds an acknowledged entry, and there is usually one copy. Readers apply the newest revision and all copies.
That costs one more LIST per refresh, only on stores that overwrite. A reader misses an entry only while its revision is overwritten
and listings omit its copy too, and the entry is not lost then.

## What no stored format fixes

| Limit | Reason |
|---|---|
| An overwritten slot | A competing write may land after any number of read-backs. Revocations commute, so their copies merge; two slots with one number do not. A consensus protocol on plain writes, such as Disk Paxos, would have to find all writers' keys by listings, which MinIO truncates under the same fault. It was not built. |
| Keys that a listing omits | No read finds an unknown key, and [the answers equal those of a bucket without it](bugs/minio-listing-omits-repositories.md). |
| Multipart uploads without a record | [Nothing names their keys](bugs/minio-forgets-multipart-uploads.md). Current releases record each one. |
| A token from a fast clock | [Two runs need different answers](bugs/revocation-misses-token-of-fast-clock.md) for the same token and bucket. Issuers do not read the bucket, so its format is irrelevant. |
