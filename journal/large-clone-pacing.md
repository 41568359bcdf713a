# Large clones yield to other processes

## Problem

[Priorities](instance-budget.md) act inside one instance, but instances share cores and links. Two runs of `burst-clones` showed it:

| Run | Result |
|---|---|
| `--branches 100000 --clones 500 --ref-limited-tokens`, on 32 cores | Depth-1 clone p99 14.3 s, although the server took 50-250 ms for each of its requests. Push p99 648 ms. |
| `--shape large`, on 25 machines | Push p99 864-1,813 ms, against 508-647 on the default shape |

## Decision

In a repository with an optimized pack of 64 MiB, a clone of the whole history is *bulk* work, and so is sending 16 MiB. During its first 10 s, and
while the instance sees pushes or a busy log, it

- keeps one large store read in flight;
- pauses for up to 80 ms after each 2 ms while more than half of the machine's cores are busy.

Git itself needs about 30 s of CPU time to index such a pack. The 10 s bound the loss if a burst never ends, or if the load is another program's.
A request that is not bulk starts a paced read at once when it needs it.

## The store's links

The model is four network namespaces, with 24 instances, an MTU of 60,000, and HTB limits: 70 MB/s from the store to an instance, and 250 MB/s for each of
two front ends and for each direction of three machines. It runs `--shape large --instances 24 --pushes 100 --clones 60 --clone-window 2500ms`, and
reproduced the cluster's push latency. The machine was saturated by other work, so the p99 of 100 pushes is noisy. Each cell lists seeds 1, 2 and 3.

| Large reads | Push p50, ms | Push p99, ms | Depth-1 p99, s |
|---|---|---|---|
| None: one clone | 358, 352 | 583, 623 | |
| 16 MiB in flight per clone, as before | 507, 578, 462 | 890, 1,028, 805 | 3.4, 3.3, 2.9 |
| The same, with a receive buffer of 64 KiB per connection | 472, 458 | 695, 714 | 3.2, 2.5 |
| Always 4 MiB per instance | 442, 410 | 720, 673 | 4.1, 3.3 |
| Always 4 MiB, with that buffer | 488, 455 | 753, 683 | 5.6, 5.8 |
| Always 2 MiB per instance | 366, 372 | 549, 613 | 3.5, 4.2 |
| 2 MiB per clone while the log is busy | 458, 371, 475 | 709, 587, 833 | 3.5, 2.6, 3.4 |
| The same, and the tip hint is not hedged | 433, 403, 415 | 809, 641, 622 | 2.9, 3.0, 3.3 |
| **The same, also after a push on the instance, and for the index** | 445, 413, 448 | 817, 611, 635 | 3.3, 2.7, 3.4 |

The last three rows include the pauses for CPU, and do not differ beyond the noise.

- **A fixed window** is best for pushes, but limits every instance to 40 MB/s at all times.
- **A small receive buffer** keeps the queue in the store's sockets, and even helps the clones. It would cripple a distant store.
- **A window that follows the delay** was not built. A round trip varies by 25 ms, a push has seven, and a cold instance has a few dozen samples when the burst ends.
- The traces showed that nearly every instance read the second half of the [tip hint](tip-hint.md) twice. Its range had no length, so it was hedged like a small request.
- Clones that start before the burst's first slot exists, on an instance without a push, are not paced.

Fewer bytes were no option: a cold instance reads 30 MB for a depth-1 clone of 30 MB, and about 165 MB for a full one of 142 MB.

**The links' limit for clones.** The large shape asks for 1,400 x 30 + 400 x 22 + 200 x 142 MB = 79 GB in 10 s. At 350 MB/s per machine, 25 machines need 9 s to send
that, and 16 generators need 14 s to receive it. In the runs above the generators received about half of that rate, so their clones queued for 18-20 s.

One later run on 25 machines had a push p99 of 935 ms, and p99s of 12 s for depth-1 and 22 s for full clones. Its front ends had failed to load the pack beforehand, so their first
large reads took 340 ms. Its slowest 5% of pushes spent 460 ms on validation, and 259 ms on the commit, which had taken 308-444.

## The machine's cores

The 100,000 branches have their own commits, so a full clone has 199 MB of blobs, 57 of trees and 42 of commits. `git pack-objects` sends the same 299 MB from that pack, and
the same 100 MB without blobs. A cold instance reads 350 MB for the former and about 170 for the latter, uses about 1.1 s of CPU time for either, and grows to over 200 MiB.
The 150 large clones thus need most of 32 cores for the run's 10 s. Three causes made that a collapse:

- **The generator** had [stalls and needless work](load-generator.md#large-repositories). On a saturated machine its one process gets few cores, so the depth-1 clones queued there.
- **New memory** costs this virtual machine about 1 s of CPU time per GB, and 4.5 s more if the host has to supply the pages. So each first run below needs 90-150 s more.
- **The instances** looked each want up three times, and wrote the clones' blocks to the disk cache. It is now twice, and only on their second use.

Each cell lists seeds 1, 2 and 3, on otherwise idle machines. The runs started from a copy of one imported store, and skipped the final check by stock git.

| Large clones pause | Push p99, ms | Depth-1 p99, ms | Full clone p50, s | Machine busy |
|---|---|---|---|---|
| 0.1.0, with the same generator | 2,619, 3,387, 2,148 | 4,497, 4,697, 2,595 | 10.4, 9.4, 7.1 | 86-91% |
| Never, and the generator parses every listing | 486, 497, 467 | 6,188, 1,198, 903 | 11.3, 4.8, 4.2 | 73-86% |
| By `/proc/pressure/cpu`, with that generator | 488, 500, 473 | 1,682, 1,414, 1,142 | 6.8, 5.3, 5.1 | 66-73% |
| While the runnable threads are 3/4 of the cores | 445, 453, 450 | 758, 798, 735 | 12.8, 11.5, 11.5 | 41-56% |
| By idle time, from 65% to 95% busy | 475, 535, 443 | 2,406, 972, 789 | 14.0, 6.8, 5.0 | 62-82% |
| **By idle time, from 50% to 80% busy, only during pushes** | 473, 457, 475 | 3,065, 1,000, 940 | 9.9, 3.5, 3.9 | 63-80% |

- **Pressure stall information** read 70% with one reader, and 3% when 100 instances polled it. Presumably the kernel rounds their short intervals to zero.
- **The runnable threads** overstate the load. That rule has the best depth-1 p99 only by postponing the large clones until the small ones had ended, with half of the cores idle.

The other rules also paused after the pushes had ended, which protects the later depth-1 clones. But on a machine that other programs saturated, one clone of an idle repository
then waited for 9.7 of its 10.7 s. On such a machine, pausing at all times from 50% gave this run a push p99 of 975 and 3,232 ms, and a depth-1 p99 of 2.3 and 4.7 s.

## django

Push p99 in ms of `burst-clones --repository DJANGO`, seeds 1, 2 and 3 in alternation. Other programs kept the machine about 90% busy, at a lower priority.
In the first two series large clones still paused after the pushes.

| Series | `--clones 200` | R | `--clones 0` | R |
|---|---|---|---|---|
| First | 879, 712, 945 | 67-90 | 470, 629, 483 | 60-68 |
| Ten minutes later, with the same executable and fewer programs | 519, 497, 523 | 61-62 | 518, 479, 502 | 60-61 |
| **Pauses only during pushes** | 505, 476, 473 | 60-61 | 461, 467, 479 | 60-61 |

An earlier series, with 36% steal time, had 2.9-4.4 s with clones and 0.5-2.5 s without.

## Limits

- During pushes, large clones pause even if the load is their own, or another program's. Without pushes, nothing protects small clones from the large ones of other instances.
- The first pause of 80 ms also happens on an idle machine, because the load is not known yet.
- A paused clone keeps its memory and its turn for planning.
