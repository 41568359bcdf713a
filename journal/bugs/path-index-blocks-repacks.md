# One path index blocked the repacks of all repositories

- **Found by** an independent model test of hangs and memory.
- **Symptom.** After a push of 5.5 MB, whose 500 commits name one directory of 50,000 files 4,000 times, the repack held the instance's only permit for large repacks for over 90 s.
- **Cause.** The limits of the index counted changed paths, and not the bytes of the trees that it compared for each.
- **Fix.** The build has a budget of bytes that follows the inflated size of the trees of its pack. Commits beyond it are not indexed, and their history is read from the trees.
- **Rejected.** A limit per commit, which many cheap commits multiply. One per object alone, which would drop the index where directories are large and it helps most.
- **Wrong guess.** That the newest commit loses its index. Commits are compared in the order of the pack, newest first.
- **Test.** `TestComparedBytesFollowTheSizeOfTheStoredTrees`.
- **Cost.** `commits?path=` reads the trees of the commits beyond the budget, which is slower than the index.
