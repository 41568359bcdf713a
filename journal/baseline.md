# The baseline

The tag `baseline` is commit `b1b295c4a45771a23b48f1fceef31fc77c89a855`: the first packlog that runs the main job. Later
versions are measured against it.

| Check at that commit | Result |
|---|---|
| Mirror of redis/redis (branches and tags: 94,856 objects, 140 MB) in through one instance and out of another | identical refs, clean `git fsck`; push 3.8 s, clone 8.9 s |
| `packlog-bench burst` | p99 627 ms (11.1 R) in 2 s, 1,010 ms at once: see [commit-strategies.md](commit-strategies.md) |
| `packlog-bench burst-clones --stock-git` | all 300 pushes `ok` and visible at once, all 2,000 clones right; push p99 10.0 s; 135 s of server CPU, 56,040 GETs, 5.3 GB read |

These ran on 32 cores that other work kept at a load of 45-120, so the times are upper bounds.
