# Leads on `repair`, purges and collection that needed no change

They come from independent model tests of maintenance, of the life cycle of names and of the operator's commands. Those that were bugs have their own files.

| Lead | Result |
|---|---|
| `repair` of a newest slot that 0.4.0 decided may give another verdict | By reading: nothing confirms such a slot unless its damaged bytes hold the digest of the same accepted uploads, so `repair` now [reports it as unproven](repair-omits-lost-upload.md). |
| The watch for a takeover ends at its first store error | By reading: that error follows a minute of retries, and the next push or sweep starts the repack, as documented. |
| A damaged purge record fails every purge; an unreadable one is deleted | Fixed earlier: `TestDamagedPurgeRecordStandsForUnknownObjects`, `TestUnreadablePurgeRecordIsKept`. |
| A namespace purge exits with 4 if the template gains the same blobs | By reading: it now ignores what a source in another namespace stores, and plans again in each pass. Not run with a concurrent push. |
| `purge --deletion` deletes expired refs | By reading: `deleteExpiredRefs` skips such a run. |
| `--all-unreachable` spares a rejected push under a reused former name | By reading: it selects every upload whose base precedes the name's last deletion or rename. |
| One unreadable log stops the collection of a source during a repair's search for forks | Deliberate: it may be a fork without its pin. |
| `verify` exits with 1, not 5, for a pack that MinIO cannot read | Documented. The store's answer does not prove damage. |
| Two concurrent erasures often end with "superseded; run it again" | Not run. Each erasure is one slot, which only one of them can win, and it can be repeated. |
| A fork inherits `missing_lfs_objects` | The manual omitted that. |

**Cost.** None.
