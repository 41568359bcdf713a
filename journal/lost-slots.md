# Noticing that the store has lost a slot

## Problem

The protocol assumes that a write which the store acknowledged stays. MinIO with default settings broke that in a power cut
([separate-machines.md](separate-machines.md)), and a restored backup does the same. No protocol can keep such a push, but the damage spread:

| After slot N is lost | Result |
|---|---|
| An instance that has N writes N+1 | A gap, and every cold instance refuses the repository |
| A cold instance writes another N | Two histories; the first instance serves a ref whose pack the others collect |
| The checkpoint of N remains, and N is written again | The old checkpoint hides pushes that were acknowledged *after* the loss |

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| A second write before `ok`, since on ext4 the next sync saves the rename | A round trip for every push, and it relies on one file system |
| Each record names its predecessor's writer | Exact, but the stale writer still succeeds, and its slot then breaks the chain for everyone. A lost push becomes an outage |
| The instance that has the record writes it again | After a restored backup its packs are gone too |
| **Read the newest applied slot again, beside each listing of the log** | No format change and no added round trip. A store that lost power was unreachable for more than 12 R, so every instance lists next |

The Log then fails for good, and the next request opens a new one. A checkpoint counts as proof that its slot existed, so that number is never used again. The third row
of the problem was missed at first, and found by the [independent check](independent-promise-check.md). [repair.md](repair.md) covers closing a gap.

## Cost and limits

One GET per listing and slot. `steady` made 9,738, 9,826 and 10,362 GETs before, and 10,371, 11,058 and 11,039 after, in alternating runs that include
the other changes up to `8709e21`; that is $42.1-43.7 against $43.5-44.7 per million pushes.

Nothing waits for the read unless the listing ends before the slot, so a replaced slot can give one stale answer. A slot write that is retried across the outage can still leave a gap.
