# Leads on verdicts and merges

Independent model tests and reviews left these suspicions without a reproduction. Each was followed by reading the code or by the named test.

| Lead | Result |
|---|---|
| A keyed API commit got 404 for its parent, and its copy was applied | [Fixed earlier](bugs/keyed-commit-rejection-is-not-final.md) |
| An API commit got 400 `missing necessary objects` while repositories were replaced | [A bug](bugs/write-to-replaced-repository-is-invalid.md) |
| A merge got 504 because its source had become protected | Gone: the deletion is planned again (`TestSourceThatBecomesProtectedIsKept`) |
| A restoration to an earlier slot keeps later Git LFS objects | Intended: git-lfs does not upload them again when a clone pushes their commits back |
| The assumption of equal blobs exempts a late patch | Gone: a commit whose blobs depend on its parents names no shared object |
| A merge resolves an ambiguous source in two orders | [A bug](bugs/merge-compares-other-ref-than-it-resolved.md) |
| An unfinished import can be renamed | [A bug](bugs/unfinished-import-is-renamed.md) |
| The API's 429 precedes the lookup of the key | Gone (`TestCopyOfEachWriteGetsItsVerdictAboveTheWriteRate`) |
| A request from before a pruning starves; a dry run ignores `observed_slot` | Fixed earlier: [one](bugs/merges-ignore-reservation.md), [the other](bugs/applied-merge-is-reported-as-stale.md) |
| An event names only the last commit of a rebase | As documented: `merges` has the resulting ID of each source |
| The copy of a keyed merge gets 504 after a rename | As documented for every write whose repository has changed again. It applies nothing. |
| The error for a name that starts with `-` lists `-` as allowed | The message now states the rule for the first character |
| After a pause, valid writes are refused on HTTP/2 or after another client's probe | True, and part of [that open bug](bugs/stall-check-refuses-valid-writes.md). Not measured. |

`TestCopyOfEveryKeyedWriteGetsTheFirstVerdict` crosses 14 writes, the administrative ones among them, with 13 states that reject some of them, and with renames,
a reuse of the name and displaced receipts between the copies, on a warm and a cold instance. It found nothing. [Revocations](bugs/keyed-revocation-applies-twice.md) had ignored the key.
