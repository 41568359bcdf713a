# The full target on separate machines

## Questions

One machine with 32 cores is 65-76% busy at a fifth of [the mixed workload](mixed-workload.md), so it cannot answer these:

1. What are the push p99 of `burst-clones` and of `mixed` at scale 1 for 10 minutes, on 200 instances, with random routing and with affinity? If something saturates, what is it, and which scale holds?
2. Does push p99 stay within 2 s, with nothing lost, when a third of the instances' machines fail under that load and return with empty caches?
3. Are latency, memory and start-up the same with 4 million stored repositories as with 100,000?
4. Does one repository take 7,500 pushes a second for 60 s at a p99 of 1 s?

## Size of the cluster

A machine has at most 8 cores and 32 GiB, and its link carries about 350 MB/s. Five times the run at scale 0.2 gives 750 MB/s of writes, 1.4-2.1 GB/s of reads and 1 GB/s of events.
With links at most 60% used, that needs 12 store shards, 14 front ends and 12 generators. 200 instances of 4 GiB need 25 machines.
The first runs are short and use a million objects, to find the bottlenecks. Question 3 needs memory in the store and little bandwidth.

## The first attempt measured the test store

On `2e547ddc`, with versitygw on 12 shards, `burst-clones` had a push p99 of 1,200 ms at R = 68 ms, and `mixed` never started: creating its 100,000 repositories
saturated the store, at a mean round trip of 400-1,900 ms. Each of 460,000 listings went to every shard, at about 1 ms of CPU time each, and the sweeps' listings of `uploads/`,
which walk directories, timed out. One front end ran out of file descriptors.

`store-shard` now keeps keys in a B-tree in memory, and a small repository on one shard. It stripes content over all shards, because 14 front ends that read a new pack of 200 MB
would occupy one shard's link for 8 s. The second cluster asks the same questions of that store, with 10 shards.

## The second attempt saturated the instances

Shortly before `f793a254`, on 25 instance machines, `mixed` at scale 1 and 7,500 pushes a second both timed out, with 23,000-28,000 live packs. Some machines waited up to 67% of the time for their hosts.

| Share of the instances' CPU time: `mixed`; peak | Cause | Change |
|---|---|---|
| 28%; 60% | Each request ordered all live packs, and built a hash table of their filters. Late merges made requests slower, and so merges later. | Requests share one table per slot. With 20,000 uploads, a list and 30 lookups take 1.7 ms instead of 10.9. |
| 10%; none | Each stream encoded the same page of events. | One encoding per instance. Not timed alone. |
| About half of the bytes read in `mixed` | Without a tree snapshot, a lazy fetch of 90 blobs read 70-190 uploads, which had copies of them as delta bases. | IDs that match more than 16 uploads are searched in the segments first. Not timed alone. |

The third cluster asks whether these changes suffice, and answers question 3. It has 40 instance machines and 18 front ends, whose links had reached 373 MB/s. It starts 8 spare machines, and releases the 8 with the most steal time.

## The third attempt saturated the store's links

On `d1585bbd`, `mixed` at scale 1 with random routing read 2.8-4.7 GB/s in 90,000-105,000 requests a second. R was 110-210 ms, and one front end had 63% steal time. The instances' machines were 60% busy instead of 84%.

At 7,500 pushes a second, filter tables still took 36% of the CPU time. The wrong guess was that requests have equal runs: each omitted its own ref's uploads, and cached those variants too.
The runs now keep such packs, and a lookup skips them.

The remaining questions need two clusters. The fourth runs `burst-clones`, and scale 1 with affinity for 10 minutes, followed by the loss of machines; its 18 shards can hold the 550 MB/s of writes even if nothing is collected.
The fifth runs random routing at a scale that the links carry, and the peak rate.

Affinity saturated the same links within a minute. The fourth cluster is therefore divided into two fleets, which run scale 0.3 with each routing at the same time, and it also takes over the questions of the fifth.

## The final runs

[docs/scale.md](../docs/scale.md) has the figures. The four clusters took 803 core-hours.

- **The checker became the bottleneck.** It fetched each new value of `main` in turn, more slowly than the server merged, and checkouts waited for their check until arrivals were dropped.
  The first guess was a wrong answer, but the servers logged no error. It now fetches the current value, and the repetition dropped none.
- **Two final checks were cut short** by the next run: that of the first loss of machines, which was therefore repeated, and most of the peak's.
- **Affinity did not reduce the reads at scale 1.** Presumably the slow store raised the number of active requests, and HAProxy then spread the busiest repository over all instances.
- **The peak improved from about 3,500 to 7,000 pushes a second** in its first 30 s, with the skipped packs, a [shared pack order](mixed-workload.md) and other changes. None was measured alone, and the machines differed.
  Its profile is now flat: garbage collection 14%, the pack order 6%, `keys.GetIdentity` 5%. Why the pack merges lag was not traced.
- **A probe of steal time predicted little.** One of the best machines later had 63%.
- `burst-clones` had a push p99 of 929 ms on the second cluster, with 25 instance machines.
- **10 million objects were not run.** Their import and first collection take 41 minutes on faster cores. Checkouts of 2.4 MB at 50,000 files would also need about 7 GB/s at ten times that.
