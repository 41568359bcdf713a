# Keeping the mark of pending work

## Problem

A sweep finds a repository only through a mark: a key under `uploads/` or `due/`. Two overlapping collections deleted all marks of a
pending pruning, so the discarded objects stayed for ever. The first wrote no marker, since it saw an upload within its grace period, and
paused. The second deleted that upload and wrote a marker, under the key of one that the first had listed and then deleted.

## Options

An exhaustive model has three collectors and one push; a collector may pause anywhere, and take any suffix of the uploads for young.

| Unique marker keys | Relies on young uploads | Result |
|---|---|---|
| no | yes (before) | mark lost |
| no | no | mark lost: two collectors delete each other's key |
| yes | yes | mark lost: a collector with an older state deletes the upload |
| **yes** | **no** | **safe in 63,515 states** |

I had expected the nonce alone to suffice. The slot number in place of a nonce would merge duplicates, but two collectors with
different periods then delete each other's marker.

## Cost

A collection that deletes a mark while work remains makes one more PUT. The first version raised a pruning to 28 PUTs and LISTs, against
a limit of 23: its marker was rounded up to the minute, missed the visit that the uploads caused, and caused another. Rounded down it took 24, and
23 without the marker before an output under `packs/` when a due one is there. A busy repository's markers are aligned to the grace
period; otherwise each visit would start its own chain of visits.

A repository that settles often while a pruning is pending has one marker for each time. They are due in the same minute, and one visit deletes them.

## Markers of writes in progress

A writer stores a marker before an output that sweeps do not list. A purge deleted that marker too, so an output that arrived afterwards stayed if
its writer then crashed. Such a marker now ends in `-guard`, and nobody else deletes it before it is due. A merge of uploads still relies on those
uploads as its mark, which saves a PUT per settling. A purge deletes them, so it stores such a marker itself.

## Marks in a batch deletion

A collection deleted garbage under `packs/` and the uploads that marked it in one batch, whose keys can fail one by one. If it needed no fence, it stored no upload of its own,
so a failed key under `packs/` stayed without a mark. The uploads now have their own batches, after the others. That costs one more DELETE if both kinds are garbage.

A model-labelled review found it by reading. The crash and pause tests of collection, purges, erasures, backups, `repair` and `recover` had passed with each deletion split into single keys, in reverse order.
