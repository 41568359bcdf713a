# The history of a path

## Problem

`commits?path=` compared the trees of every commit, 1,000 per page. One file's history in golang/go took 67 pages, 304 sequential
store requests and 19 s on a cold instance. At 700,000 commits it was unfinished after 90 s.

## Options

| Option | Result |
|---|---|
| A Bloom filter per commit, as git's | Not built. By arithmetic, a million commits need 10 MB of filters, 400 MB of graph nodes, and tree reads for 10,000 false positives. |
| **An inverted index: the commits of each path, and runs of first parents** | Chosen. One page, 18 requests in sequence, 1.4 s. |

The keys have 128 bits, so a match needs no check against trees. A merge also records whether the path equals its second parent's, which
is all that git's history simplification needs.

The walk skips commits only while its queue holds one commit. With several, hidden commits decide the order when commit times are skewed. It also
keeps cursors independent of the packs, since an offset never counts from a skipped commit.

Cold, one run each: postgres takes 1.0 s, and 10 million objects in 12 segments take 2.4 s and 33 sequential requests. A second file there takes 0.5 s.
What remains is the lookup of each segment's last parent, and the trees of unindexed commits: the newest few, and the root.
The import and repack of golang/go took 172 s with the index and 128 s without it, on a machine whose load varied.

## What failed

- The first version took 167 to 324 sequential requests. A merged pack indexed only the commits whose old trees it held, and each of the
  others became a batch of its own. The batch of comparisons now continues past indexed commits.
