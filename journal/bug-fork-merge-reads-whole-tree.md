# A merge from a fork can read the whole tree (open)

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** With 100,000 files and one unrelated Git LFS object in the fork, a merge took 3.8 s in place of 0.9 s, and 30 at once took 25
  s in place of 1.8 s. The answers are right.
- **Cause:** [The search for stored pointers](bug-merge-omits-lfs-object.md) covers the source's whole tree. It stays, because a narrower
  one loses objects whose pointers the branch already has.
- **Test:** None.
