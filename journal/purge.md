# When a purge may exit with 0

## Problem

A purge exited with 0 and left it to the operator to read "kept" lines. After a rename there was no such line, although a fork
from before the rename still served the secret. A renamed fork could not even drop what only it had stored: one pin covered its
own packs and its template's, and the rule was "drop inherited packs only as their sole user".

## Options for the exit code

All but the last were ruled out on paper, each by a scenario that is now a test.

| Evidence that objects remain | Fails when |
|---|---|
| The name has pinned packs | It was renamed. It also fails every template with a fork, whatever the packs hold. |
| Pinned packs hold an object that is no longer live | The purged repository is the fork: once it has dropped its inherited packs, a second run sees nothing, while the source has the secret |
| A relative has a ref value that the log shows as discarded | The fork committed on top of the secret, so no relative has that tip. It also reads the whole log. |
| **The IDs of the unreachable objects, stored before pruning** | Objects that sweeps had pruned and deleted before the first purge are unknown |

The record is written only if the repository has relatives, and is deleted by the first purge that finds nothing. The search reads
each distinct pack's index once, so a thousand forks of a template cost a thousand syncs and little else.

Three things that I had wrong at first:

- A fork that copies its inherited objects released its pin, and so vanished from its source's view, with the secret. The pin now
  stays, narrowed to the Git LFS volumes, for as long as the fork exists, can be restored or has forks.
- "Delete the fork and purge it" could never have succeeded, because every object of the template is unreachable from a deleted fork. What
  a deleted fork's sources reach is exempt.
- Collecting and then searching misses a pack whose pin a sweep releases in between. The purge searches and then collects.

A random test then compared the result with the bucket's bytes after forks, renames, deletions and restores, and failed for 72 of 1,000 seeds. The
exemption for a deleted fork also covered the live repository that had reused its name. It now applies only to the deleted repositories' packs.

## Objects that sweeps have already deleted

A model-labelled review reproduced the gap in the table's last row: a fork copies the secret, sweeps prune it from the source, and a purge of the
source finds nothing to search for. Five scenarios of that kind are now tests. All five exited with 0 under the first option, which was built first.

| Evidence | Result |
|---|---|
| The ref values with which each fork was created | Misses a fork that pruned that tip, and a secret that was pushed to both |
| The inherited IDs, stored when a fork stops sharing packs | On paper: still misses the secret that was pushed to both, which every fork that follows its upstream does |
| None: after any pruning, demand the secret's ID | On paper: right, but it would apply to every active repository with a fork after 17 days |
| **Every pruning stores the IDs that it drops, before its `condemn`** | One PUT per pruning, and 21 bytes per object |

I had rejected the last option because nothing deletes those keys. But the log stays too, and a push's slot is larger than the IDs of its few objects.
The expiry of a deleted repository stores its IDs only if it has forks, or every deleted fork would keep a list of its template's objects.
The hash of a short secret can be guessed, so a purge removes the IDs that it has found gone. It rewrites the records and does not delete them,
since an ID that one name exempts, because its refs reach it, may count for a purge under another.

Version 1 stored no IDs, and removed the pin of a fork that had copied its objects. A purge reads the slots of that version to find such forks. If
that version has pruned the repository, only the operator knows the secret, so the third option applies there: `--object`.

Three more members of the kind, the last two from a model-labelled review: a purge under an old name ignored the packs that were pushed under the new one;
it skipped the garbage of relatives that had never pruned, where a crashed push can leave the secret; and a `condemn` of version 1 that a new instance
decides looks like a new one. So whoever resumes a pruning records the condemned packs' objects.

## Inherited packs

| Option | Result |
|---|---|
| Condemn only the packs of the former name | Not served, but still stored: the pin covers them |
| Narrow a pin to a list of packs | No copy, but a new operation and a list in each pin. Not built. |
| **Drop all inherited packs, and copy what is reachable** | One more copy of the template for a fork that is purged, or renamed and then pruned |

An ordinary pruning of an ordinary fork still copies nothing.

## Keys that no state refers to

Listing `derived/` in each visit would add a LIST to every settling, and miss a key that a paused writer stores after the last visit. One
listing of the whole prefix per sweep has neither fault, and age is the only rule that it needs. Hints outlive idleness, so they cannot
be listed; their names are fixed and DELETE is free, so collection deletes them without looking.

## Other programs in the bucket

Collection aborted every multipart upload under the store's prefix. Restricting that to `uploads/` would still hit `uploads/video.mp4`,
so a key must parse as one of packlog's. Two more places deleted what they had not written: old keys under `sweeps/` and under `probe/`.

`gc --grace 0s` twice a second aborted a 20 MiB push in each of its retries. A minimum age would leave a crashed push's parts behind
in a purge. The uploader now repeats an aborted upload as one PUT, which nobody can abort. With `NoSuchUpload` as the only sign, 1 of 10 pushes
still failed: a completion that races the abort gets `InvalidPart`. With both, 0 of 30.

## Warm instances

A fetch by object ID uses a state that is up to 10 s old, so a warm instance served a purged commit after the purge had exited with 0.
A fresh state for every fetch would add a round trip to each clone. The purge waits those 10 s instead, which costs only its operator.

## Purging one object

A purge of a secret used to end the retention of every other deleted branch.

| Option | Result |
|---|---|
| Retain the log's former values that do not reach the object | Loses the clean commits below the leak, and what a fork has inherited, of which its log has no record |
| **Keep every stored commit and tag that does not reach it** | Chosen. Bisection over change lists finds the commits that add it, and their descendants follow from the parents. |
| Record the object in the `condemn` | Not needed. A collection that finishes the pruning rescues the object; the purge's search sees that, and prunes again. |

An exhaustive model of pushes, deletions, prunings, regroupings and this purge is safe in 1,350,872 states. It fails if the commits that reach the object stay, and without the final search.
