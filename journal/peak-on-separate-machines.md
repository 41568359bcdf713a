# The peak and 1,000 instances on separate machines

## Questions

One machine runs neither workload: each needs over 100 cores.

1. Does one repository take 7,500 pushes a second for 60 s at a p99 of 1 s? [Before format version 4](full-target.md#the-peak-rate), pack merges fell behind, and the p99 rose to 23 s. If not, which resource ends it now?
2. What is the p99 of 3,000 pushes among 2,000 clones on 1,000 instances, if no instance depends on one slow front end? [The last run](object-layer-on-separate-machines.md) had such a front end, and took 3.7 s.

At 12 ms of CPU per push, the peak needs 90 cores, and the tunnels as many again. That gives 30 instance machines, with 12 generators, 12 front ends and 4 shards.
