# Some shallow clones had up to 1.5 times git's bytes

- **Found by** a comparison with git on random histories (by a model): 46 of 8,640 commands exceeded the documented 1.2.
- **Cause.** Before a repack, several versions of a file may be stored whole. A shallow clone got new deltas only between a commit and its first parent,
  so none among the tips of `--depth 1 --no-single-branch`, and none at all if the whole history was within its limit.
- **Fix.** A commit without a sent parent is compared with the preceding commit. Any request with a history limit gets new deltas, unless the repository is optimized and all of it is sent.
- **Test.** The scenario `whole-versions.txt`.
- **Cost.** Those clones compare up to 256 more pairs of trees, and compute the deltas.
- **A second cause.** In protocol v0, a deepening ended the negotiation before the client had offered the older history of its other refs, and then resent that.
  It now lets the client finish, for about one more round (scenario `whole-history-below-shallow.txt`).
