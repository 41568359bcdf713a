# A fetch with `--filter=tree:N` sent more than 1.2 times git's bytes

- **Found by** a comparison with git on random histories (by a model).
- **Cause.** A thin pack reused a delta whose base is in a commit of the client, but below the filter's depth. The client fetched that base on demand, with all its subtrees.
- **Wrong guess.** That git omits more trees because of the order of its walk.
- **Fix.** With that filter, the bases are the adjacent commits of the client and their objects above the limit.
- **Test.** The scenario `with-delta-base-below-tree-filter.txt`.
- **Cost.** Such a fetch reads the upper trees of those commits.
