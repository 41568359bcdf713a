# Idempotency keys

## The problem

A balancer could not resend the push of a failed instance. If the first copy had been applied, the second was stale, and git
printed `[remote rejected]` for an applied push. Answering `ok` whenever the ref has the new value is wrong too: two independent
clients with equal commands must get one `ok`. So copies need a key. The balancer sets one on every push, at up to 2,500 a second.

## Where the keys are kept

The sizes are computed for 2,500 pushes a second to 300 branches, and a lifetime of 10 minutes. Only the last option was built.

| Option | Cost | Why not |
|---|---|---|
| One object per key, with put-if-absent | a PUT per push | It is not atomic with the slot, and doubles the writes. |
| Every key in the state | 1.5 million × 8 bytes = 12 MB per checkpoint | Every cold read pays for it. |
| Keys only in slots, searched after a rejection | nothing for an accepted push | After a rollback the copy is not rejected, so nobody searches. |
| The last key of each ref | 4 bytes per ref | The rollback overwrites it. |
| **The last 16 keys of each ref, and three lists of 64** | at most 64 bytes per ref and 2.7 KB; 22 KB here | |

A copy can only be applied again if its ref returns to the old value, so that ref is where to look, and the decider has already loaded
it. The lifetime then depends on the activity of one ref, and an agent's branch does not move while the agent waits for its push.

A ref keeps 32 bits of each ID. With 16 of them, one new push in 270 million is told that its outcome is unknown. No `ok` rests on
those bits: a replay reads the slot and compares 64.

The lists cover what has no ref: other writes, rejections, and the last pushes to a deleted repository. With one list, 64 pushes would
displace a deletion, whose copy would then delete the next repository with the name.

## Rejections

A rejection on fresh state used to leave no trace. If a protection is lifted after one copy was rejected, a slower copy is accepted
although the client has `ng`. So a rejected request with a key is recorded, at two round trips more. A push that the log found stale is
already there and needs none.

## Time

Git sends one configured header with every push, so without an expiry a client could never create, delete and create the same branch.
The state machine reads no clock. The author of a duplicate reads the slot of the first copy, and if that was 10 minutes old when its own
request arrived, it submits again and names that slot as expired.

## Renames

A rename takes several slots, and any call may finish one that another began. Such a call left no trace of its key before the redirect. In 3 of
about 3,000 simulation seeds one copy was rejected while another finished a different client's rename, and a copy that only found the redirect could
later rename the next repository with the name.

| Option | Why not |
|---|---|
| Look for an earlier verdict before joining (the first design) | The rejection can be recorded right after the lookup. |
| Never join with a key | A retry with a new key could not resume an interrupted rename. |
| **Record a `join_rename` with the key** | It costs two round trips, only when joining. |

The log now orders the freeze, the join and the refusal of one key, and the first decides. A call that only cancels a rename that has lost its
target records no join, so that it can still start its own.

The directed tests then found a fault that no seed had, and that needs no key. A call that had seen the target's former repository
joined a later freeze, judged the creation on its old state, and canceled the rename. The first call still created the target and reported
success, so both names held the repository. A joining call now reads the target's log up to the slot in the freeze.

## Wrong guesses

- We added a marker for "the last update had no key", to know whether `ok` may be replayed. The preconditions already answer that: the
  effect holds if the operation's own preconditions hold at its slot. That also made one ref per push enough.
- A rename was first recorded only by its redirect. In 2 of 3,000 simulation seeds, another copy's rejection made that step a duplicate, and the
  call succeeded with the source still frozen. Now the freeze records it too, and the redirect is never a duplicate.
- A rejection was confirmed on the cached state. In 1 of 2,400 seeds the repository had been evicted meanwhile, and an applied deletion got 404.
- The copies of an API commit differ in their time, and so in the commit ID. Their request ID comes from the body, and the replay reads the first one's commit.
