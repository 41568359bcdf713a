# Promises that 0.4.0 weakened

This reading is model-labelled. A model compared each promise that the manual weakened between 0.3.0 and 0.4.0 with the manual and the [known issues](../docs/known-issues.md) at `07b9d9fb`.
It ran only the model of throttling. One weaker promise hid a bug that was not listed, a long wait under throttling. None hides lost data or a wrong answer that is not listed.

| Weaker in 0.4.0 | Verdict |
|---|---|
| An abandoned attempt can undo a rollback after an unseen delay | A listed bug |
| A late write is refused for a change up to 4 s earlier; a delayed creation, rename or deletion gets 503 or 504 | Design, and listed as a failed request: in doubt, nothing applies. |
| Timing decides no verdict, instead of no outcome; a message that names the key proves no verdict | Design. The answer is a refusal or an unknown outcome, never a wrong one. |
| Erasure overwrites slots, and `recover` deletes them | Design. Both run only on an operator's command. |
| `aws` reads slots again only after a failure or pause | Design. It relies on S3's durability, and has not been run on AWS. |
| Pushes were rejected as `stale` after waiting 45 s for a merge | A bug, now fixed. A wait above 90 s is listed. |
| A dead instance's reservation can last 10 minutes | Design: it expires with the duration of an upload, and so needs a store whose uploads take minutes. The known issues list only the wait for a live call. |
| Quiet streams poll every second, and could be silent for 90 s | The first is design. The second is fixed: HAProxy closes them after 15 s. |
| A mirror push without its Git LFS objects is rejected | Design, with three ways to allow it |
| A shallow clone's pack has earlier versions of files | Design: the token can clone them. |
| Status 400 for empty parameters; a squash has the source's author | Design |
| No mixed fleet with 0.3.0, and no downgrade | Design. Changes that backups then miss are listed. |
| A copy needs `recover`, and collection fails without it | Design. That collection can delete the packs of a fork in an unrecognized copy is listed. |
| A final purge takes 16 minutes | Design. What a purge without the wait leaves is listed. |
| The pushes of lost newest slots are gone | A listed bug of stores that lose writes |
| Pending uploads of formats 1 and 2 are never committed | Design: none was acknowledged. |
| Duplicate merges of packs, several segments, longer waits of a fetch, a rate limit for sweeps | Design, with stated bounds |
| Shorter retries in HAProxy; more descriptors | Design |
| Versioning needs stopped writes, and loses pushes on Ceph | Listed for Ceph. That a fetch on AWS may miss a push for 15 minutes is S3's documented behavior, and is only in [object stores](../docs/stores.md#versioning). |
| Throttling has no bound on a wait | A bug that was no longer listed: random throttling of 35-45% delayed requests for up to 127 s. That is fixed, and a remaining wait of about a minute is listed. |
| Refs may take four times the cache, and a stream can end | Design: a stream resumes without a gap. Overruns of the memory limit are listed. |
| `serve` waits for the store without a limit | Design: it logs the cause, and exits on wrong credentials. |

## Contradictions in the manual

The manual of 0.4.0 had 22 contradictions with itself or the requirements. Nineteen are resolved, by a fix or by the exact condition. Three remain, and no rewording would be a fix:

| Promise | Exception |
|---|---|
| A push is never refused for contention, and commits within seconds (two of the three) | Thousands of concurrent pushes on one instance get `server overloaded`, and a write can wait over 90 s behind a merge. Both are listed bugs. |
| An update is saved at `ok` | Each tested store can lose one under a fault, which is listed. AWS S3 is untested. |

That git itself omits a conflicting ref without `--atomic` is the client's behavior, and counts as resolved: the manual says so.
