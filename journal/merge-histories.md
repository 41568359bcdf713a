# Walking histories with many merges

## Problem

After a repack, a fetch 2,000 merges behind took 22.6 s against git's 0.23 s. The generated repositories hid it: their few merges
join a commit with its own parent, and no workload fetched far behind. On git.git a fetch 100 merges behind did not end within 10 s.

The floor is one commit record and two rows for each commit that is sent, about 1 µs, and nothing for the commits that the client has.

## Method

Six repositories that nothing had been tuned to, with their branches and tags:

| | git/git | redis/redis | django/django | pytest-dev/pytest | melpa/melpa | ScoopInstaller/Extras |
|---|---:|---:|---:|---:|---:|---:|
| Commits on the default branch | 83,404 | 13,533 | 35,233 | 18,233 | 14,911 | 101,559 |
| Merges among them | 21,625 | 1,445 | 591 | 4,730 | 3,461 | 534 |

The last two have a directory of thousands of files. They stand in for Homebrew/homebrew-cask, whose copy was too large to obtain.

The requests are those of `packlog-bench reads`. The figures here and in [forward-deltas.md](forward-deltas.md) come from sending them
to the services in one process, on the memory store: CPU ms with the pack in the block cache and every computed result dropped. They omit
HTTP. Git 2.39 ran `upload-pack` after `git gc`, with bitmaps and a commit graph. The machine's load was 30 to 130, so a figure varies by about a third.
"N behind" counts first-parent commits.

## Two causes

**Read-ahead ran when nothing was to be loaded.** Each commit that a walk lacked started a batch, which read up to 65,536 first-parent
ancestors. Each second parent is such a commit, and its ancestors are the default branch again. Now a commit is first read from memory
alone, at the position that its child's record gives. Only a miss starts a batch, which takes the whole frontier and stops at commits that were read.

**Generation order visits the client's history.** One merged branch with an old fork point has a low generation, so the walk first
visits every commit of the client above it. After 128 such steps it now takes the rest of the client's history from bitmaps and change
lists, which the selection of objects reads anyway. A shallow client keeps the plain walk, because a bitmap covers what lies below its cut.

| CPU ms | Before | Read from memory | Forward deltas | Bitmaps for the client | Git |
|---|---:|---:|---:|---:|---:|
| git.git, 100 behind | over 10 s | 410 | 174 | **11** | 93 |
| git.git, 1,000 behind | over 10 s | 1,045 | 250 | **81** | 283 |
| git.git, `blob:none`, 300 behind | over 10 s | 316 | 195 | **32** | 74 |
| redis, 1,000 behind | 8,326 | 463 | 166 | 165 | 414 |
| melpa, 5,000 behind | 7,669 | 979 | 38 | | 90 |
| redis, unshallow | 7,276 | 520 | 699 | | 3,023 |

Each column includes those before it. The first also replaced the walks' maps by slices, and made the test that ends a negotiation depth first.

| Option | Result |
|---|---|
| Only stop read-ahead at commits that were read | Not built alone. It is linear too, but pays for a batch at each branch. |
| Identify commits by location, and read IDs only at the end | Not built. It saves the rows, but a commit may be in several packs, so each one outside the first pack needs a search for its lowest copy. |

## Wrong guess

That the quadratic walk was the whole problem. Without it, fetches still cost up to 16 times git's CPU, all of it in computing deltas.

## Sources of recent merges

After one batch of 300 merges, each second parent is in a pack of its own. The merges are in memory, but the frontier held only the next one's
source, so a walk missed every other merge. A preload in the search for merge bases hid that, for that search alone.

Now a miss first follows the commits that are in memory and have no generation, up to four times as many as the walk has used, and loads all
their missing parents. `TestSourcesOfConsecutiveMergesLoadTogether` takes 7 round trips, and 152 without it. Its merges are in the reverse order
of the uploads, so that reading older uploads ahead does not help. `packlog-bench land` takes 2.1 s, as with the preload.
Loading all sources at the first miss was not built: a fetch one merge behind would read 300 packs.

## What remained

`packlog-bench reads --repository DIR` ran over HTTP on redis, melpa and pytest, and on pallets/flask and git-lfs/git-lfs, which had no part in
the work above. 0 answers differed from git's. Of the 120 fetches, the median cost 0.24 times git's CPU on a warm instance. These cost more than git:

| Request | Over git's CPU | Cause |
|---|---:|---|
| 30 behind an old commit, in 3 repositories | up to 2.2 | Most stored deltas have a base that is not sent, so they are encoded again. |
| All pages of a history, 1,000 or 100 per page | 1.4-1.7, or 2.1-2.9 | Each page is a request with its own sync, about 2 ms. |
| All pages of a recursive tree, on melpa | 3.9 | Each page inflates the wide tree again. |
| Some archives, path histories and requests of a few ms | up to 1.5 | Not examined. |

On a pack that has not been optimized, a fetch 1,000 behind costs 2 to 7 times git's CPU and a full clone 2 to 10 times, because every commit
is parsed and compared. That lasts until the repack that the import itself starts.

[read-cpu.md](read-cpu.md) continues from here.
