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
