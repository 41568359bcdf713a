# Dividing sweeps among instances

## Problem

A sweep must find unfinished work without a leader, at a cost that follows the active repositories and not the instance
count, and it must keep up when one instance alone could not.

## Options

Computed for 200 instances, a 15-minute interval, and 42,000 keys under `uploads/`; only the last was built.

| Option | Listing, per month | Duplicate collections |
|---|---:|---|
| Every instance sweeps everything | $124 | Whenever two overlap |
| Each sweeps with probability 1/200 | $0.60 | Rare, but the instance count must be known, and one instance does all the work |
| Claims on pages, found by GET from the first one | $10, growing with instances times pages | None |
| **Claims on pages, the newest found by LIST** | **$5** | None |

A claim is a put-if-absent that holds the next page's cursor. Nobody waits on it, so it is no lease: a crash costs its
page one interval. Measured on the memory store, an idle sweep costs its first instance 4 LISTs, 1 PUT and one listing of
multipart uploads, and every other instance 1 LIST and 1 GET. Six instances that swept 40 repositories at once made
exactly 40 collections.

## How often to visit

The listing shows each upload's age for free. Visiting whenever the oldest upload is past its grace period would visit a
settling repository in each of the four sweeps while its replaced packs wait. The rule therefore uses the newest upload
for quiet repositories, and one visit per grace period for busy ones. Settling after five pushes takes 13 PUTs and LISTs
and 31 GETs in all, with a cold instance for each visit; a pruning takes 18 and 38.

Uploads that a pin covers cannot be deleted, and would attract every sweep. Visits back off by one sweep for each hour
of age, which needs no stored state: a repository that was deleted before it settled gets fewer than 50 visits in 14
days, where it would get 1,344. A sentinel key holding the hash of the remaining uploads would make that zero; it was not
built. The price of the backoff is that after all instances were down for a day, the backlog takes six hours to clear.
`packlog gc` ignores the backoff.

## Losing a claim

A claim holds the next cursor, so an instance lists a page before it claims it. The losers then went on to the next page at the same moment as
the winner, and lost again. On MinIO with `--sweep-interval 30s` and 200 instances, 193 claims were lost for 11 won in 8 s. Those listings took up to 45 s,
so still more instances joined, and pushes fell from 160 to about 50 a second.

| Option | Result |
|---|---|
| Claim first, and store the cursor afterwards | Not built: a second PUT per page, and the others must wait for it, or for a timeout |
| A loser leaves the sweep | Not built: on paper, collisions cap a sweep near one page a second |
| **A loser waits ten times as long as its attempt took** | 20 instances and 20 pages of 1 s, in virtual time: 58 listings in place of 400 |

The wait grows with the store's slowness, so losers use about a tenth of its time however many they are.
