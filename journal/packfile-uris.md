# Letting the store carry large clones

## Problem

24 clones of django through 8 cold instances cost them 27.7 s of CPU, 2.9 GB of reads and 5.4 GB of writes, on the links and cores that pushes need.
Git refuses a stored pack because of its trailer, so the store can only serve a copy.

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Protocol | `packfile-uris` | `bundle-uri`: git 2.39 does not ask a server for it, and the server names the bundle before it knows what the client wants |
| Content | The history of some commits | The optimized pack without its trailer: for django's mirror 755 MB in place of 226, with pull requests and deleted branches |
| Which commits | The default branch, and wanted tips older than a day | All wanted tips: one deleted agent branch makes the pack useless. The default branch alone: the response cannot be thin against the pack, because git indexes it first, so the release branches' deltas would be sent whole. |
| Access | Offer a pack only if the clone asks for all of it | Comparing slots and floors: more rules, and a forced update would still leak |
| "Cloned often" | Each clone without a pack stores an empty key; the third one claims the write | A counter per instance: 200 clones on 200 instances are one each |
| Finding a pack | A LIST and a GET per clone | A cache: it saves 2 round trips of a 14 s clone, and would offer a purged pack |
| Lifetime | An expiry in the key | Age and the grace period: `gc --grace 0s` would break URLs |

## Measured

24 simultaneous clones on 8 instances, as in docs/large-clones.md, which has the other rows.

| Cold instances, no pack yet | Clones from the store | Instance CPU | Read | Sent | Time |
|---|---:|---:|---:|---:|---:|
| Without packfile URIs, which is also what the first burst gets if clones do not wait | 0 | 27.7 s | 2,890 MB | 5,436 MB | 4.4 s |
| Clones wait for the writer | 20 | 10.5 s | 917 MB | 913 MB | 7.5 s |
| The claim no longer needs the instance's write lock | 24 | 6.9 s | 585 MB | 8.5 MB | 6.5 s |

In the second row a clone that lost the lock to a neighbor on its instance took that for "nobody writes". Waiting costs the first burst 2 s on loopback.
It is bounded, so a dead writer costs time once, and the next period has a new claim.

I expected clients to get faster. They do not: git spends 29-31 s of user CPU on the pack either way, and with a URI it starts to index only after
the download. On a real link the store may win; that was not measured.

## Left

- A cold instance still reads 32 MB to plan a remainder of 0.4 MB.
- Forks do not share their source's pack.

## The figures of release 0.2.0

The branches and tags of django/django are a pack of 226 MB. 24 simultaneous clones, whose clients only download, on `packlog dev --instances 8`
on a busy machine with 32 cores, one run each:

| Instances | Served by | Instance CPU | Read by instances | Sent by instances | Last clone done |
|---|---|---:|---:|---:|---:|
| Cold | instances | 27.7 s | 2,890 MB | 5,436 MB | 4.4 s |
| Cold, no pack yet | store | 6.9 s | 585 MB | 8.5 MB | 6.5 s |
| Cold | store | 2.7 s | 255 MB | 8.5 MB | 2.8 s |
| Warm | instances | 12.3 s | 0 | 5,436 MB | 1.8 s |
| Warm | store | 1.5 s | 0 | 8.6 MB | 2.0 s |

One `git clone --bare` took 19.7 s from an instance and 22.2 s from the store with git 2.39, and 14.4 s and 13.5 s with git 2.56. That time is git's own
indexing. The gain is the instances' CPU and network, not the client's time.
