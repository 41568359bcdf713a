# A merge created a file above `--max-blob-size`

**Found by.** An independent model review of the design.

**How it showed.** A token with a limit of 100 KiB squashed 30 branches, which each changed another line, into a file of 2.8 MiB.

**Cause.** One push holds the merges of many credentials, so it has no limits, and the stored request carried only the denied paths.

**Fix.** The request carries the limit. A source whose commits add a larger blob that the repository lacks is a `conflict`. The other limits do not apply to a merge, or are checked before it is queued.

**Cost.** An instance of 0.4.0 ignores the new field, so the limit holds once every instance is upgraded.

**Test.** `TestMergeCreatesNoBlobAboveTheLimit`.
