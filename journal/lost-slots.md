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

A slot write that is retried across the outage can still leave a gap.

## A check that could be skipped

At first nothing waited for the read. If it failed once, the listing went on to apply the new history's slots on top of the lost one, and
every later check confirmed one of those. The instance then wrote its diverged state as a checkpoint. Reading the code showed more of that kind: a probe that was
retried across the outage applied a slot with no check, a check could join the one in flight for an older slot, and of the places that had to test the error, three did not.

Now a slot stays *suspect* until a read has confirmed it, and a slow request makes one suspect as a listing does. A sync and a checkpoint both wait for the
confirmation. The error is tested in one place, a wrapper around the store, so a new request cannot forget it. The price is that a listing now takes as long as the slower of two requests, unless
it lists the suspect slot as the newest, with the ETag of the applied bytes.
