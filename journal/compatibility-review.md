# Review against git's and S3's documents

A model-labelled review, by a model that had not written the code. No cloud store was contacted.

## Git

Sources: the MUST and SHOULD sentences of gitprotocol-common, -pack, -http, -capabilities and -v2, and git's `fsck.c`,
`config.c`, `submodule-config.c` and `upload-pack.c`. The pack format was checked less closely: the header's versions by
reading, the rest by [the differential suite](differential-testing.md) and [real repositories](real-repositories.md).

| Rule | Finding |
|---|---|
| "Servers MUST pack the tags if their referent is packed" | Broken on an instance with cached state. Fixed for requests without haves; `git fetch` asks for missed tags itself. |
| "A depth of 0 is the same as not making a depth request" | Was refused. Fixed. |
| `git fsck` refuses dangerous `.gitmodules` names, URLs, paths and update commands | Was not checked. Fixed; see below. |
| pkt-line limits, optional line feed, IDs in either case, unknown extra parameters, pack version 3 | Conform. |
| Order and peeling of the advertisement, HEAD, 403 for an unknown service, `Cache-Control` | Conform. |
| Unknown v0 capabilities, and both sidebands at once, "MUST" be errors | Ignored. Kept, since refusing gains nothing. |
| No 200 for an absent repository | The push advertisement answers 200 on purpose: a push creates the repository. |
| Agent strings "MUST NOT" select features | The advertisement of an absent repository depends on the HTTP or SSH client string, for two client faults. Kept. |

Git 2.39 could not create a SHA-256 repository over SSH. The `.have` placeholder works with git 2.39 and 2.56, and, when
forced over HTTP, with all four libraries. So every OpenSSH client now gets it.

### .gitmodules

A check is only as good as its parser's agreement with git's, so `internal/git/gitmodules` follows `config.c` instead of
using a configuration library. On 5,000 generated files its verdict equals that of `git fsck` 2.39 and 2.56. It refuses a
URL only for the dangerous causes (an option, a line feed, a missing or replaced host), not for every one that new versions
of git cannot normalize. It also refuses files above 1 MiB and variable names above 1,024 bytes.

The indexer cannot check the blob, because the tree that names it may come later, or in a later push. So the check follows
the closure check, and reads the blob from the pack or the repository. An entry that a tree shares with its delta base is skipped.

### Delta bases in memory

A delta's base was held whole, up to the object size limit of 1 GiB, by each of 64 concurrent pushes; a pack of under 1 MB
is enough to declare one.

| Option | Why |
|---|---|
| Spool large bases to disk | Not tried: stored bases come from the object database, which builds them in memory. |
| Lower the object size limit | Refuses large whole files, which are streamed and cost no memory. |
| **Limit bases to 512 MiB; above 64 MiB, one push at a time** | Git makes no deltas above 512 MiB by default. A 600 MiB base is refused under a 512 MiB cap on the process. |

This is no global memory budget: each push may still use its 256 MiB, and the one large push three times the limit.

## S3

Sources: the API reference of ListObjectsV2, DeleteObjects, PutObject and CompleteMultipartUpload as the Go SDK carries it,
the user guide on conditional writes, and the SDK's endpoint and retry code.

| Topic | Finding |
|---|---|
| Endpoint settings | `AWS_ENDPOINT_URL_S3` and a profile's `services` section were ignored, so requests went to AWS. Fixed. |
| Errors inside a 200 | Only `InternalError` and `SlowDown` among the server's faults were retried. Added `ServiceUnavailable` and `OperationAborted`. |
| Retryable 400s | Added `ThrottlingException`, its KMS form, and `TokenRefreshRequired`. |
| Incomplete 200 responses | A missing `UploadId` sent parts without one, and a truncated upload listing without a marker looped forever. Both are errors now. |
| Redirects and regions | Not followed. The error now names the bucket's region. FIPS and dual-stack settings are ignored, and documented. |
| Paging, 1,000 keys per delete, `Content-MD5`, per-key errors, part limits | Conform. |
| Conditional writes | 412 and 409 conform. |
| Key encoding and signing | Conform: paths are escaped once, and keys have no character that XML cannot carry. |
