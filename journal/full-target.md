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

`dev-shard` now keeps keys in a B-tree in memory, and a small repository on one shard. It stripes content over all shards, because 14 front ends that read a new pack of 200 MB
would occupy one shard's link for 8 s. The second cluster asks the same questions of that store, with 10 shards.
