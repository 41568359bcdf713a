# Backpressure on live uploads

## Problem

Every instance spends time on each live pack in each slot. So once first merges fall behind, everything else slows, and they fall further behind: on separate machines, 15,000 packs were live at the collapse.
Bounded groups removed the threshold that started it. A saturated store or CPU can still do so.

**The limit.** No rule bounds both the backlog and the delay if pushes arrive at a fixed rate above what the fleet merges. Agents wait for each verdict, however, so a delay lowers their rate.

## Design

An upload is *overdue* once it has been unmerged for 12 slots. Above 8,192 of those, each instance admits the pushes of that repository in order, one per 100 ms. The interval doubles with every 1,024 further uploads, up to 1.6 s.
All waiting pushes continue as soon as a slot brings the count below the limit, and none waits for more than 30 s.

| Overdue uploads | Pushes a second on 200 instances, at most (computed) |
|---:|---:|
| Up to 8,192 | No limit |
| 8,193 | 2,000 |
| 10,240 | 500 |
| From 12,288 | 125, or one per waiting agent and 30 s |

| Decision | Reason |
|---|---|
| A push waits before it is indexed | It then holds no admission, which a merge might need, and has stored nothing |
| It waits after its precondition is fixed | The delay cannot make it a late write |
| A minimum rate remains | The merge of a crashed instance is taken over after 64 slots, which somebody must write |
| An instance with `--no-compaction` delays nothing, and inherited uploads do not count | No merge would end the wait |
| Merges of branches and pushes without a pack are exempt | The former hold a lease, and the latter add no upload |

`TestBacklogOfUploadsLimitsThePushRateAndRefusesNothing` and its neighbors check these times in virtual time.

The first rule counted all unmerged uploads. Since a merge takes 1.6 s, that [capped the rate](peak-on-separate-machines.md) at about 5,000 pushes a second, although no merge was late.

A build with a limit of 0 and an interval of 100 s delayed real clients for 29-30 s, and refused none: git through `deploy/haproxy.cfg` with 10 bytes, 400 KiB and 8 MiB, git over SSH, and a commit through the API.
HAProxy repeats a push of up to 256 KiB once after 17 s, and the copy waits anew. So that push may take 47 s.

## The option that lost

The combiner could put fewer pushes in each slot. It was rejected by reading, and not built. An upload that no slot of its window decides is stored again, which loads the saturated store further.
And after 5 s without a verdict its instance challenges the combiner, so hundreds of instances would race for slots.

[Earlier attempts](bugs/compaction-falls-behind.md) tied the delay to the repack, or to 24 live packs, and only moved the wait.
