# What each instance reads again

## Problem

With random routing, [the fleet target](object-layer-on-separate-machines.md#bytes) read 10 P per push, and its reads nearly tripled within 10 minutes. P is the mean push, about 205 KB.
An instance there gets 5 pushes, 5 fetches and 1.5 checkouts a second, while the default branch takes 4 merges a second. A few instances with those rates have the same cost per push.

The runs below are of the busiest repository of `mixed` alone, with `--shape monorepo`, the profile `aws` and a grace period of 30 s, on one overloaded machine. Each figure is from one run, so trust only large differences.
Their build logged each load with its call stack. It also imitated the fleet's rate: no repack ran, merged packs were final from 6 MB, and the upload index held 6,000 pushes.

| Cause | Finding |
|---|---|
| **The rise over time** | The default branch gains 3.3 MB of files a second. A checkout asks for about 0.6% of the tree, so each instance needs nearly every file within minutes. Each rebuilt layer, promotion and merge of promoted segments gave those files a new key, and every instance read them again. |
| **Bases of pushes** | At [the peak](peak-on-separate-machines.md), 3.8% of the pushes read 75% of the pushes' bytes, from the moment at which the index was full. They searched the merged packs newest first, and those hold only what the index has. |
| The log | An instance downloaded each slot 2.6-3 times, through overlapping probes: 1.9 P on 200 instances (computed). |
| Fetches of pushes | At their limit: 265 KB for uploads of 256 KB. |

**The limit of checkouts is not 0.1 P.** Every instance must read every merged file once: 3.3 MB/s for 5 pushes, or **3.2 P** after some minutes.
Once the default branch exceeds an instance's caches, its reads approach all that it sends, which is 17 P after 10 minutes (computed). Only fewer instances per repository lower that.

## Changes

| Change | Before | After |
|---|---|---|
| Beside a warm index, a search starts at its *horizon*: the older merged packs, 8 at first, then the routing index, and only then the newer packs | 123 KB per push, 69 of them from merged packs | 68; 25 |
| A checkout does not look up the original of a delta base in an upload from which it sends nothing | 0.8 reads and 42 KB per push | none |
| A layer of 4 MiB stays for 15 minutes unless those above reach 80% of it, and the lowest layer omits large blobs too | The tree cache wrote 475 MB and read 342 | 204; 160 |
| A response takes a large blob from the cached copy that an earlier one sent; the disk cache keeps a chunk's earlier blocks | See the next table | |
| A merge call reads 1 MiB of the layers' history ahead, not 16 | 70 KB per push | 40 |
| A large push asks the index for its dominant files, instead of 8 merged packs | 71 KB per push in all | 58 |
| Packs with attachments are merged once, up to half a segment | Pack merges wrote 0.56 P | 0.45 |

The first row is `sustained` with 16 instances, 300 agents, 200 small pushes a second and an index of 1,500. The last has 200 realistic pushes a second, and [its control](attachments.md#gain) is an earlier run.
It wrote 1.64 P in all, without repacks. The others have 10 instances for 200 s, and come from one run with all of them, divided by call stack.

**In that run the checkouts gained nothing:** 408 and 388 KB per push, mostly first reads of large files. The next runs last longer, with 3 instances, 2 merges a second, and 400 MiB each of memory and disk cache.
Their merges chose other branches, so compare the reads with the large blobs that an instance sent for the first time.

| KB per push: read by checkouts; first sent | Seconds 30-130 | 130-230 | 230-330 |
|---|---|---|---|
| Before | 136; 42 | 262; 79 | 288; 110 |
| After | 69; 24 | 120; 67 | 200; 59 |

In the last window the default branch no longer fits beside the rest in those caches.

With all changes, branches of 30 s and a retention period of 60 s, 10 instances read 5.3 P in 200 s, of which pruning took 0.3. Without either, they had read 5.6 P.
The default branch went unpromoted for 155-192 updates while that pruning ran, against 11-37 without one. Why was not traced.

**A cached copy** is keyed by repository and object ID, and is verified by the checksums of its own pack. Only responses use it: a check of stored data must read the live pack.

## Not built

| Option | Why |
|---|---|
| Fill a new pack's blocks from the cached copy | A client could craft an entry with the same CRCs, and mix two encodings of one blob |
| Pointers to large blobs in the layers | A pruning deletes their targets within a retention period, and each loss would rebuild a layer |
| A ratio of 1 between recent layers | Equal layers never merge: 76 of them in a simulation, against 7 at 1.25 |
| Put a merged branch's trees into the merge's pack | It would save checkouts 0.7 reads per push, but few bytes: those uploads also hold the files that they need next |

## What remains

- **A push waits one round trip for its bases** once its agent's earlier pushes went to other instances: 2.6 whole uploads of 22 KB. That is the rise of its latency in the first minutes, and only affinity by ref would remove it.
- **3,000 pushes among 2,000 clones on 1,000 instances** cannot read under 12 GB. With the same requests per instance, 30 instances read 11.8 MB each of a repository of 20 MB, before the slots and packs of 33 times as many pushes.
- **The CPU time of a push is flat.** In a profile of `sustained` at 21 ms per push, reading slots took 18%, receiving the push 15%, pack merges and repacks at least 16%, and serving its fetch 6%.
- **An incremental fetch takes 4% more CPU time** than with `5930b0b7`: 6.5-6.7 ms against 6.3-6.4, over 1,200 requests each. The earlier rise by up to half came from 10 requests and a clock of 10 ms.
- The [four older search paths](upload-index.md#what-was-deleted-and-what-stays) stay. Each serves a request that has no index: a cold instance, a quiet repository or a walk of history.
