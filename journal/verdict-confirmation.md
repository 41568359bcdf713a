# Confirming a verdict without waiting

## Problem

A push is answered only after the [two slots before its verdict](bugs/lost-slots-under-busy-instance.md) were seen by requests that follow the start of
its upload. Beside a combiner those reads began at the verdict, and half of the main job's pushes waited for them.

## Options

`commitload`, "burst among clones", 8 to 32 seeds; p99 in round trips. The noise is about 0.1.

| Change | From the upload | Requests per push | Kept |
|---|---|---|---|
| Read them while the push waits; a listed ETag counts as a read | 4.6 to 4.2; at 1,000 a second, 6.4 to 5.9 | +0.2 GETs | Yes |
| The same, but expect the verdict half a round trip later | 4.4 | +0 | No |
| No confirmation with the profile `aws` | 4.2 to 4.0 | -2 GETs | Yes |
| The tail of a contested batch is stored only by its winner | Whole push: 7.4 to 7.2 | -0.02 PUTs | Yes |
| Three copies of the read that a combiner's next write waits for | No gain | | No |
| That, and two copies of every slot write | 4.1 to 4.0; the first pushes of a burst already have them | +0.12 PUTs | No |
| Followers repeat the probe of one slot, not two | 4.1 to 4.7 | -3.3 GETs | No |
| Followers probe every 0.8 R at 10 pushes a second | 4.8 to 5.1 | -1.7 GETs | No |

The hash chain cannot replace these reads. It shows which history a slot continues, not that the store still has that history.

## Result

`packlog-bench burst-clones` on 32 cores, six runs: a median of 264-295 ms, a p99 of 370-417 ms and 25,100-26,700 GETs. The targets of 370 ms and
20,000 GETs are missed. Those runs precede the change of the tail, which is measured only in the model.

The slowest pushes start within the first two slots of the burst. Their advertisement takes two rounds, because no tail holds those slots yet, and
they validate on a cold instance. In `burstmodel`, 17,000 of 24,300 GETs read slots: 9,000 for syncs, 4,300 for followers, 3,000 for the
[last slot of a fetch](bugs/warm-reader-serves-detached-slot.md), and 600 for verdicts.

## Packages

`logwriter` declares the interfaces `Log` and `Guard`, and `repolog` implements them. With the opposite dependency, `repolog` would export its
position, epochs and evidence to every caller, and every user of a log would have to change.
