# The fleet target after the bottlenecks' remedies

## Questions

[The last runs](object-layer-on-separate-machines.md#what-stands-in-the-way) of `mixed` ended at merge calls, pruning and each instance's reads. All three have been changed, and one machine carries only a fifth of the target.

1. Does scale 1 hold with affinity, and with random routing? If not, which resource ends it now?
2. Do merge calls sustain 4 a second, and do the stored bytes level off?

Scale 1 needs 200 instances on 32 machines, 12 generators for 2 GB/s of responses, 18 front ends for 2.5 GB/s of reads, and 10 shards for 7 minutes of writes.
