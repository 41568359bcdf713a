# A push was refused for a malformed tree that the repository stored

- **Found by:** the second clients tester (a model).
- **Symptom:** After an import with `--allow-malformed-history`, a valid push failed if another client had moved the only branch.
- **Cause:** Git then sends the whole history again, and indexing refused the tree without a lookup.
- **Fix:** Indexing collects such trees, and validation refuses those that fresh state lacks. Truncated commits and tags need no such rule,
  because git cannot parse and so cannot send them.
- **Test:** `TestMalformedTreeMayBeResentOnlyWhileItIsStored`.
- **Cost:** The refusal comes after the whole pack is indexed, and needs a sync.
