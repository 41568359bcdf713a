# A diff with a wildcard took quadratic time

- **Found by** an independent model test of hangs and memory.
- **Symptom.** `diff?path=*.go` of 200,000 files took 68 s of CPU, against 2 s without the wildcard. It now takes the same.
- **Cause.** With a wildcard, each request for 512 changes listed and sorted all of them. So did each page of `changes`.
- **Fix.** A wildcard filters consecutive pages of changes until it has enough, and is refused after 1,000,000 that do not match.
- **Rejected.** One list for the whole diff: it leaves `changes` quadratic, and needs memory for every change.
- **Cost.** On a cold instance, a rare match among many changes takes the round trips of one page per 4,096 changes.
- **Test.** `TestDiffWithAWildcardCostsAsMuchAsWithout`, `TestPagesOfAWildcardListEveryMatchOnce`.
