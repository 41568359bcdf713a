# The copy of a keyed merge blamed the store after a rewind

- **Found by:** an independent model test of the core.
- **Symptom:** After the branch was rewound, the copy got the documented 504, but with "the object store did not confirm the change, which may still be applied".
- **Cause:** The merge returned an unknown outcome of its own, whose text the API replaces.
- **Fix:** It returns `commit.ErrChangedAgain`, like the copy of every other write.
- **Test:** `TestCopyIsNotMergedAfterRollbackAndPurge`.
- **Cost:** None.
