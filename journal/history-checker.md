# Checking the clients' history

## Problem

The guarantees are about what clients see, so the evidence should be what clients saw. A run has a million operations from more
than a hundred clients. A search for a linearization is exponential in the number of overlapping operations, porcupine's memory
is quadratic in the length of a history, and every lost reply overlaps everything after it.

## First design

The search has since been replaced: see [A search without backtracking](#a-search-without-backtracking). The groups and the workload remain.

- **Groups.** A push stays inside a group of four refs, and porcupine searches each group alone. That misses a listing that mixes
  two instants of *different* groups, so two direct checks cover it: all full listings must be comparable, and a listing that has
  a push must have every push that was acknowledged before that one began. They use the refs that never repeat a value.
- **Unique values narrow intervals.** Nearly every push writes a new commit. If a listing has it, the push applied, whatever its
  reply; if none has it, the push never applied. A push also follows every listing of the value that it replaced.
- **Not all values are unique, on purpose.** A push that is applied twice fails its own comparison unless the old value has come
  back, so clients delete refs and rewind them.
- **A lost reply that does not match waits.** In the obvious model it is a no-op anywhere, and each one doubles the search.
- **A listing that encloses another with the same answer is dropped.** After an outage, dozens of them overlap.
- **Repositories are replaced every 100,000 operations**, which bounds the quadratic memory.

A property test compares the verdict with a plain porcupine search that has none of this, on small histories with one operation
changed. They agreed on 100,000 cases. The plain search was not timed on a real run.

The clients route to the instance with the fewest requests in flight, so that they do not all end up waiting for a paused one.

## The first long run

30 minutes with 128 clients on 12 instances and versitygw, with the first workload (see below): 765,892 operations, of which 723,357
had an answer. It **failed**: the search of one group timed out after 60 s, stuck in the first 0.2 s of the record.

The fault was the checker's. All clients began by creating the same refs. An absent ref is not a unique value, so the winner's interval
was not narrowed; the search applied it too early and then tried every subset of the losers. Now a push also follows each listing
of its old value during which nothing can have written that value again, and a lost reply is dropped if an acknowledged push replaced its
old value. The timeout stayed, the property test still agrees with the plain search on 100,000 cases, and the *same* record then
passed with no violation, in 14 s.

A 5-minute run on MinIO with the final workload had no violation in 44,634 operations.

## Independent check of that change

A model-labelled review, by a model that had not written the checker, found it **as strict as before**.

| Part of the change | Why it accepts nothing new |
|---|---|
| A push is delayed past listings | Its interval only shrinks, so every order that remains was allowed before. |
| A lost reply is dropped | Only a push that may not have applied is dropped, and never applying was allowed before. |
| Times are doubled | A reply at r precedes a call at c if 2r+1 < 2c, which for integers is still r < c. |
| Timeout | It is unchanged, and still a violation. |

The review also compared the checker before and after the change with a separate brute-force search that does not use porcupine.
The random histories had 3 to 13 operations on three refs, with up to three operations corrupted. Unlike the property test, they had
many equal timestamps, protections, excused pushes and listings of one group. The program is not in the source tree.

| Refs | Histories | Not linearizable | Accepted wrongly, before | After | Rejected wrongly | Verdicts that differ |
|---|---:|---:|---:|---:|---:|---:|
| In one group | 500,000 | 164,513 | 0 | 0 | 0 | 0 |
| In two groups | 500,000 | 157,480 | 39 | 39 | 0 | 0 |

So both versions had a gap *between* groups. Three constructed histories passed although a listing mixed two instants: the omitted push had
a lost reply and had been listed; it had a lost reply and an acknowledged successor; or only another listing showed that the included
push came later. The order check now bounds each push by listings and by its ref's other pushes, and all three are tests. On another
1,000,000 histories in two groups, wrong acceptances fell from 101 to 90 of 315,196, with no wrong rejection.

The rest of the gap is open. In the smallest remaining case a ref repeats a value, which excludes it from the checks between groups. In a
chaos run those checks therefore rest mostly on the clients' own branches. Closing it needs one search over all groups, whose cost is the reason for groups.

## Can it fail?

Each row is a server built with one rule removed, outside the source tree. These are single runs.

| Removed rule | First workload | Caught by |
|---|---|---|
| A sync may not join a probe in flight | caught in a 30 s run | a replaced value is listed again |
| An upload is decided at most once | caught in a 30 s run | a rejected push appears |
| Put-if-absent, on 1% of slot writes | caught in a 30 s run | porcupine |
| A 412 is not a win, on every 50th slot | missed in 30 s, caught in 90 s | `packlog verify`, among 28 failures |
| The floor fences old packs | **missed in 30 s and in 90 s** | after the changes below, within 12 s: a fetch fails |
| A push validates again after a pack is condemned | **missed in 30 s and in 90 s** | after the changes below, within 61 s: a fetch fails |

We had assumed that zero grace alone exercises collection. It hardly did, for three likely reasons, which we addressed together
and did not measure apart:

1. A combiner commits the waiting uploads together with the fence, so only a writer that stalls *between* its upload and its
   announcement is fenced. Instances now also pause eight times in a row.
2. Collectors were usually paused or killed, so few of them finished: about 15 a minute. Each repository now has an undisturbed
   one as well, for about 40 a minute.
3. Clients built only on current tips, which are never pruned. They now also merge tips that they saw earlier.

The final listing and fetch also moved to restarted instances, because a cache can serve a pack that the bucket has lost.

## Rename, deletion, restore and Git LFS

These change a whole repository, so they do not fit a search that is split by group of refs. Each such repository has one
sequential client with an exact model instead. The difficulty is a lost reply: a deletion that applies late would undo the
restore after it. Tracking the set of possible states would accept more histories. Instead the client repeats the change until it
is answered and makes no further change to that repository, so a late attempt has no effect and the model stays exact.

The cost is that no two clients race on these operations here; the collectors do race with them. A 40 s run with 96 clients made
42 renames, 34 restores, 53 ref restores and 53 uploads. A server whose restore dropped the Git LFS objects failed a 15 s run.

## What it found in the product

No broken guarantee. During a store outage a fetch said only that the server "could not read the repository", which a client
cannot tell from damage; it now says that the store is unavailable. The full-disk test showed a panic in `net/http` after a chunked
push whose body was not read to its end, so the harness now fails on any panic in a log.

## Many rejections at once

A run on separate machines with 400 clients **failed**: the searches of four hot groups timed out. Dozens of rejected pushes overlapped,
each legal at many instants, and the search tried their subsets. A rejection that encloses a listing with other values than its old ones
is now dropped: it changes no state, and it is legal at the instant of that listing in every order. The timeout stayed, the property test
agrees with the plain search on 20,000 cases, and the *same* record of 273,963 operations passed in 8 s, where the check had taken 221 s.
"Independent check of the last two changes" below covers this change.

## The 30-minute run with life cycle changes

Commit 1d07a6b, 128 clients, now with renames, deletions, restores and Git LFS: 832,872 operations, and exit code 5 with three
findings from one push. Its instance was cut off from the store, and answered "the server could not complete the push; nothing was
changed". That was true: the ref had not moved. But the sequential clients accept only unavailability as a reason to fail, so they
counted the answer as invalid, and their model then differed twice. No other check failed.

The test stayed as it was, and the server changed: a fetch already named a store outage, and a push now does too. The run also
showed that `packlog verify` read pinned packs one at a time, which took four minutes for 4,000.

## Independent check of the last two changes (model-labelled)

A model that had written none of the checker reviewed 4d4fb56 (dropped rejections) and ff7d257 (order between groups). **Both are sound.**

- A dropped rejection changes no state, and no other reduction reads it. It fits directly after the listing that it encloses, where the
  old values differ whatever the protection. So the history has a linearization with it exactly if it has one without it.
- The bounds of the order check hold in every linearization, because a chain's values have one writer each and its ref is never deleted.
  The comparison is strict, so equal timestamps raise no alarm.

A new brute-force search without porcupine, not in the source tree, judged 500,000 random histories per column. They had 3 to 13
operations on three refs, up to three corruptions, equal timestamps, protections, lost replies, excused pushes and listings of one group.
In 57,973 of the 1,000,000, a rejection enclosed a listing that justified it. No variant rejected a linearizable history.

| Accepted wrongly by | One group, of 192,931 not linearizable | Two groups, of 187,983 |
|---|---:|---:|
| The checker at 5785eb4 | 0 | 62 |
| Without 4d4fb56 (the same checksum over all verdicts) | 0 | 62 |
| Without the change of ff7d257 to `order.go` | 0 | 70 |
| A control that also drops a rejection which only *overlaps* the listing | 92 | 150 |

The gap between groups, described above, is therefore still open, and neither change widened it.

After that fix, on eeac2c3, a 20-minute run with 128 clients checked 689,027 operations and found no violation.

## A search without backtracking

### Problem

With 600 clients on separate machines the search timed out for the third time, on a group with 6,750 listings, 3,858 rejections, 299 other pushes
and 196 changes of its protection. Each earlier fix had removed one kind of overlapping step from porcupine's input. The cause was common to all three:
porcupine backtracks, and identifies a node by the *set* of linearized operations. So k overlapping steps that do not affect each other give
2^k nodes, although the group has only a few states. A history with a violation is the worst case, since every node before the violation is visited.

| Option | Result |
|---|---|
| A fourth filter, for changes of protection | Not built. Whether such a change is redundant depends on the order chosen so far, which a filter of the input does not know. |
| Track only the set of possible states | Not built. It forgets which writes are used up, and so accepts a push that applies twice. |
| Keep the candidates for a linearization at each deadline, and drop the dominated ones | Chosen. A prototype had decided the record with 138 candidates. |

The cost of the choice is that the verdict now rests on our own search. Porcupine remains as the oracle of a differential test. The model,
the 60 s timeout and the workload are unchanged, and all narrowing of intervals is deleted.

### Design

A candidate is a state, the pending steps that are still *unsatisfied*, and the pending writes that it has *applied*. At each step's deadline the search
extends the candidates by pending writes and keeps those that satisfy the step. If none does, that step is reported. A write with an unknown outcome
has no deadline. A candidate changes only by a legal, pending step, so no reduction can accept a wrong history. Each must keep some linearization:

| Reduction | Why a linearization remains |
|---|---|
| A step is satisfied as soon as it is a no-op | No other step depends on a no-op's position. A change of protection that is satisfied this way may still apply until its deadline. |
| Dominance | With the same state, a subset of the unsatisfied steps and a subset of the applied writes, a candidate has every continuation of the other. |
| Of equal writes, the earliest deadline applies first | Both have been called, so they can be exchanged. |
| An unknown push of an unobserved commit is omitted | No push replaces that commit and no listing has it, so the push can only follow the final listing. |
| An unknown write is retired when no candidate can apply it | It is used up, or an old value is gone and has no writer left. |
| A candidate is dropped when it loses a required value | An unsatisfied step needs that value, and it has no writer left. |
| A candidate is extended only as far as the due step needs | The other pending writes can apply at a later deadline. |
| Consecutive listings of all refs with an answer that cannot recur give two steps | The answer holds for one period. If that overlaps the listing with the earliest return and the one with the latest call, it overlaps all. |

Before the search, a count tests that each ref gets each value as often as it loses it. That is necessary for linearizability. It names a server that
acknowledges 500 winners on each of four refs, where the search would have 500^4 states.

The table shows the peak number of candidates with one reduction removed; "timeout" is 15 s here. The counts are deterministic, so these are single runs.
The generated histories come from `workload_test.go`. The first reduction has no row, because the others are built on it.

| Removed | The record | The record, replies up to 40 s later | 600 clients, 30% of writes unknown | 2,000 clients, 90% unknown | 2,000 clients, 58 outages of 40 s, 60% unknown |
|---|---:|---:|---:|---:|---:|
| Nothing | 83 | 236 | 25 | 293 | 394 |
| Dominance | 183 | timeout | 6,635 | timeout | timeout |
| Equal writes | 128 | timeout | timeout | timeout | timeout |
| Unobserved commits | 83 | 236 | 1,727 | timeout | timeout |
| Retirement | 83 | 236 | 25 | timeout | 1,576 |
| Lost values | 108 | 2,762 | 52 | 1,148 | 1,166 |
| Extension only as needed | 95 | 329 | 60 | 3,275 | 540 |

With nothing removed, these searches took 0.1 to 2.2 s. The record alone would not have shown that any of the six is needed. Retirement gained nothing
on the first three histories that we tried, and was nearly deleted.

The problem is NP-complete, so the timeout stays. The slowest input that we found moves every call of the record up to 20 s earlier and every reply up to
20 s later, so that most of its operations overlap: 9 s, and over 10 s without the rule for lost values. Real clients cannot produce that, because they list a value before they replace it.

### A million operations

We had assumed that the hot groups were the whole cost. With 2,000 clients it was the listings of all refs: each has 2,000 entries, and was a step
in each of 2,000 searches. A generated record of 1,337,181 operations in ten repositories has 134 million such entries, and took 211 s on 4 cores.
The floor is one hash lookup per entry. The entries are now copied once into a column per ref, repeated answers give two steps, and repositories run in parallel.

| Check of | Cores | Before | After |
|---|---:|---|---|
| The record's repository, 50,563 operations: porcupine (6b51667), then the new search (bb8e62a) | 2 | 63, 65, 62 s, each a timeout | 7.1, 3.1, 2.8 s |
| One generated repository, 134,872 operations: bb8e62a, then 9ca72d9 with the columns and the rule for lost values | 4 | 16, 17, 34 s | 3.6, 7.6, 3.7 s |

Those runs alternated, on a machine that other work overloaded. The 1,337,181 operations now take 10.4 to 11.7 s on 8 cores (three runs). Writing their 2.7 GB
took 15 s, and `packlog-bench check-history` took 37 s, of which 24 s were reading.

### Evidence that it is as strict

- `TestVerdictEqualsPorcupine` compares both `Check` and the search alone with porcupine on an unreduced history and a separately written model. A history has
  up to 16 operations on up to four refs, with equal timestamps, recurring values, protections and unknown outcomes, and is checked with 0 to 4 corruptions.
  With `-rapid.checks 10000`, twice, all 1,000,000 verdicts agreed.
- We made 14 wrong variants of the search and its reductions, such as the latest deadline first, or dominance that ignores applied writes. The package's tests fail on each.
  Four needed 2,000 to 33,000 random histories, more than the default 1,000, so each of them became a fixed case. A 15th variant was equivalent to the original.
- The record's hot group was corrupted 20 times in each of five ways: a listing 600 operations stale, an acknowledged push marked rejected, a rejected one marked
  acknowledged, about half of all rejections marked acknowledged, and nearly every removal of the protection turned into a protection. All 100 were reported, in at most 0.11 s.
- `TestHotGroupIsDecided` generates five large histories, bounds the number of candidates, and requires that one stale listing is named. The previous checker times out on the one with 600 clients and overlapping changes of protection.
- Local chaos runs with all faults had no violation: 118,904 operations with 600 clients (bb8e62a), and 187,592 with 2,000 clients (9ca72d9), checked in 1.0 s.

The gap between groups is unchanged.

### Independent check of the new search (model-labelled)

A model that had written none of the checker compared the search at 2bd5a94 with the one at 6b51667, and found it **as strict, with no false alarm**.
A candidate changes only by the unchanged specification, so the reductions inside the search can only reject. Two reductions omit steps and so could accept more.
Omitting a push with an unknown outcome was always a legal choice. A repeated listing is omitted only if its answer can hold during just one period, which the two
listings that remain force to overlap it. The argument beside each of the other reductions also holds.

It wrote its own exhaustive search and generator, which are not in the source tree. A history had up to 20 listings, pushes and changes of protection on up to four refs, with
multi-ref pushes, retries, recurring values, equal timestamps, unknown outcomes that apply late, rejections for an old value or a protection, excused pushes, partial listings, and up to three corruptions.

| Refs | Histories | Not linearizable | Accepted wrongly | Rejected wrongly | Verdicts that differ from 6b51667 |
|---|---:|---:|---:|---:|---:|
| In one group | 3,000,000 | 824,015 | 0 | 0 | 0 of the first 500,000 |
| In two groups | 500,000 | 137,469 | 193 | 0 | 0 |

The 193 are the known gap between groups. As controls, seven wrong variants of the reductions each got 23 to 6,783 wrong verdicts in 100,000 histories.

One repository of a real chaos run (2,833 operations) was then corrupted 20 times in each of five ways: an acknowledged push lost from all later listings and old values, one stale
listing, a listing with half of a multi-ref push, an applied push marked rejected, and a value listed before its push. `packlog-bench check-history` exited with 5 on all 100.
