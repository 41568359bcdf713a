# An import from a bundle stored the objects of the stash

- **Found by:** an independent model test of imports.
- **Symptom:** A secret was purged. The source still had a stash from before the rewrite, and the next import of `git bundle create --all` made the secret readable again by its former commit ID.
- **Cause:** The importer left out `refs/stash`, but pushed the bundle's whole pack. The same held for a detached `HEAD` and for `--reflog`. No discard was recorded, so no pruning became due.
- **Fix:** A bundle that git has not indexed goes through `bundleFilter`, which needs no git. It counts references, drops what the imported refs do not reach, and writes an object whole if its delta base is dropped.
  Filtering only bundles whose header has an omitted ref was considered: it misses `--reflog`, which leaves no trace there.
- **Cost:** Such a bundle is indexed twice.
- **Test:** `TestBundleImportStoresOnlyWhatItsRefsReach`.
