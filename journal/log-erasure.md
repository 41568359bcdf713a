# Erasing actors and ref names from a purged log

## Problem

A purge removes every object, but the slots keep actors, ref names and push options, which may be personal data. Slots are never deleted, because a paused
instance that still holds the state at slot N would create slot N+1 again, and acknowledge a push that nobody else sees.

## Design, not built

| Option | Slot numbers stay claimed | Obstacle |
|---|---|---|
| Delete the slots | No | Loses acknowledged pushes, as above |
| Overwrite each slot with a placeholder, after a reset that supersedes it | Yes | See below |
| Encrypt those fields with a key per repository, and delete the key | Yes | One more read before every cold request, and it covers no existing slot |

The second option fits the format: readers already stop at a placeholder and continue from the reset, which holds the whole state of the deleted repository. Its steps are
the reset, the deletion of checkpoints and the tail, and then one unconditional PUT per slot, oldest last. It is not built, because three things still assume that a stored slot never changes:

- An instance that was paused after its write of a slot reads the slot again to learn whether it won. It would find other bytes, and must then report an unknown outcome, not a lost race.
- Forks in other namespaces replay the source's log to the slot of their pin.
- Incremental backups compare only the last captured slot, so they would keep the old bytes until `create --recopy`.
