# Cold validation in one round: the tip hint

## Problem

A push on a cold instance read the state, and only then knew the key of the pack that holds its thin bases: 2.7 R at p99 in
`internal/dev/burstmodel`. The first pushes of a burst all meet cold instances, and they make its p99.

## Options

| Option | Result |
|---|---|
| Advertise `no-thin` | Rejected: the closure check still reads the index, and pushes grow. |
| Pass the pack's key from the advertisement to the POST | Git echoes nothing but a redirected URL. |
| Store the pack itself under a predictable key | Rejected: a late DELETE or PUT could then hit live data. |
| Write a copy when a burst starts | Too late: it takes 3 R, and 8% of the pushes have started by then. |
| **Keep a copy of the pack's first-read blocks under a fixed key** | Chosen. |

The hint holds raw blocks of the stored pack. A reader puts them into the block cache only if its state lists that pack as live, and
verifies them with the checksums from the log, like any other read. So the hint adds no way to find or prove an object, and a stale, torn or damaged one
costs only the round trip that it would have saved.

## Size

The first version copied the whole prefix if that was at most 1/7 of the pack. It never applied to the benchmark's repository, whose prefix
is 4.0 MB of 24.5 MB. Allowing it would have made 31.8 MB of settled bytes, against a limit of 31.6.

Most bytes of a snapshot are in a few large files. So a repack now orders the tip's blobs by descending size class, and the hint is the
end of the prefix: at most a tenth of the pack, and at most 4 MiB. A push that edits a larger file reads the rest of the prefix, as before.
`packlog-bench cost` then gives 1.12 times the bytes of `git gc`.

A pack of under 4,096 objects, one whose snapshot is over half of its objects, and a fork have no hint. Once the
default branch has moved past the optimized pack, two hints hold blocks of the [snapshot](snapshot.md).

## Measurements

| Change | Validation p99, virtual time |
|---|---:|
| Before | 2.71 R |
| The hint | 1.45 R, which is one round |

An instance that has the state but not the prefix also needs a round. So the advertisement of a push starts the hint's read, and any sync that finds a burst starts that of
the prefix.

## Deletion

Deleting a hint is always safe, so no rule of deletion changed. A writer that was paused may store one after a purge. It then
syncs and deletes it, and a due marker covers a crash between those two steps. Every collection replaces or deletes a hint whose pack is not live.
