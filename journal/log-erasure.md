# Erasing actors and ref names from a purged log

## Problem

A purge removes every object, but the slots keep actors, ref names and push options, which may be personal data. Slots are never deleted, because a paused
instance that still holds the state at slot N would create slot N+1 again, and acknowledge a push that nobody else sees.

## Options

| Option | Slot numbers stay claimed | Result |
|---|---|---|
| Delete the slots | No | Loses acknowledged pushes, as above |
| Encrypt those fields with a key per repository, and delete the key | Yes | Not built: one more read before every cold request, and it covers no existing slot |
| Overwrite each slot with a placeholder, after a reset that supersedes it | Yes | Not built: the reset and every later checkpoint would list each slot, and about 40 readers of old slots would meet placeholders |
| **Append a reset to a deleted repository, and overwrite each earlier slot with such a reset** | Yes | Every slot stays a valid record that follows any state, so readers need no new case |

## Why it is safe

- **No slot can be created again.** An overwrite never makes a key absent.
- **No state is wrong.** The first step is put-if-absent after a state without a repository, pins or sources, so it is ordered with every restore, fork and creation.
  A reader of any mixture of old and erased slots must pass that slot before it is fresh or can write.
- **Nothing live is collected.** The erasure in slot K has the floor K and no packs. Every pack of a later repository has a base of at least the last erasure.
- **No late write applies.** Each erasure counts as a creation and a deletion in its slot, which violates every earlier precondition.
- **No accepted push is reported as rejected.** An erased slot keeps its upload IDs, so their paused authors report an unknown outcome.

`erasure_test.go` pauses and kills the erasure before each of its requests, and creates the name again meanwhile.

## Wrong guesses

- With a new stamp in each slot, every instance that had the repository cached reported a lost slot, and failed one request.
- At first every upload that waited across an erased slot got an unknown outcome. A first push assumes slot 1, so no push could create the name again.
