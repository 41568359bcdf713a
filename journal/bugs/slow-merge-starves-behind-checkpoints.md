# A slow merge starved beside instances that load checkpoints

- **Found by:** a tester of changes (a model).
- **Symptom:** A call whose attempts took about 15 s or more did not finish while otherwise idle instances pushed to its branch and other branches were busy. Nothing was applied wrongly.
- **Cause:** A push [yields](merge-slower-than-a-minute-starves.md) after its instance has applied three slots with the merge's losses. An instance that catches up by a checkpoint skips them.
  The same mistake was in two more places. A git push checked before its instance had synced. And an instance that had applied an earlier merge, and skipped the push after it, counted no loss at all.
- **Tried:** Every push lists the merge queue of its refs. That added a round trip to every push, and blocked a branch for any call older than 45 s.
- **Fix:** Checkpoints already hold the receipts of keyed rejections. A request that has lost three times over 5 s or more logs such a `refusal`, a notice. Its request ID is the CRC-32 of the
  ref and the time of its expiry, and its message names the request. A push looks for one in the cached state, and a small push again after its validation. It waits until the notice expires, the
  call ends or its own update is stale. A notice lasts as long as the request has been losing, but at most three attempts or a minute, whichever is longer, and never over an hour. No encoding or decision rule changed.
- **Result:** The tester's merge is applied after 62 s, in its fourth attempt. With 0.2.0 on the busy instance it took 58 s, and `verify` of both versions passed.
- **Tests:** `TestSlowRequestIsMergedBesideInstancesThatLoadCheckpoints`, `TestSlowRequestIsMergedIfAnotherInstanceServesEachAdvertisement`, `TestNoticeDelaysOnlyItsBranchAndOnlyWhileItsCallRuns`,
  `TestLossAfterAMergeCountsOnlyIfSkippedSlotsMayHoldAPush`.
- **Wrong guess:** The first test, as an expected failure, did not show this cause. It also delayed each repeated announcement, so an attempt took 210 s and its deadline came before the third loss. It now delays only packs.
- **Cost:** None without a notice. A notice takes an upload, a decision that `log --all` shows, and one of the 64 receipts of rejections. A push to its branch reads that slot, and then syncs and lists once per 1.5 s.
- **Still open:** A notice follows the third loss, so the first test's workload finishes, but after its deadline. A subtest of
  `TestRequestWithSlowAnnouncementsIsMergedBesideInstancesThatLoadCheckpoints` is expected to fail.
- **Limits:** Older instances ignore notices. A push misses one if it validates on an older state; the merge then needs another attempt.
  [Large pushes and long attempts](slow-merge-starves-behind-large-pushes.md) were fixed later. [An attempt of over 90 s outlasts HAProxy's timeout](commit-yields-past-proxy-timeout.md).

**With reservations** the same test still took three attempts. Each renewal needed minutes, but had a lifetime of 10 s until the first one had ended, so pushes passed in the gaps.
Renewing for longer changed nothing by itself. The age of the first renewal now counts as its latency, within the limit for a stall, and the merge lands in its second attempt, after 7 minutes instead of 10.5.
