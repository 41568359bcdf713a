# A tree snapshot enlarged shallow clones of similar files

- **Found by:** an independent model test of fetches.
- **Symptom:** After 8 pushes, a clone of depth 1 grew from 0.77 MB to 15.3 MB.
- **Cause:** Layers hold whole objects, and such a clone prefers them to the deltas of the live packs.
- **Fix:** If deltas between its blobs would make a layer more than an eighth smaller, it omits those blobs, as it does large ones. The clone then takes them from the live packs. Deltas inside a layer were considered: they would give up one request for each object, and its order by size. A layer that 0.4.0 built stays until the snapshot is rebuilt.
- **Cost:** In such a repository, a cold clone or a read of such a file also loads the indexes of the live packs. Building a base layer looks up its blobs there.
- **Test:** `TestSnapshotDoesNotEnlargeAShallowCloneOfSimilarFiles`.
