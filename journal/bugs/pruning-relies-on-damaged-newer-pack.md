# A pruning relied on a damaged copy in a newer pack

- **Found by** the eighteenth tester of changes (a model).
- **Symptom.** Two packs held a blob, and the newer copy was corrupted. Clones worked until a pruning retired the older pack.
- **Cause.** A pruning omitted an object that the index of a newer pack listed. The previous fix assumed that only an older copy can be damaged.
- **Fix.** The newer pack is first read from the store through an empty cache, which verifies its block checksums. After any error the pruning copies the objects.
- **Test.** `TestPruningKeepsAnObjectWhoseNewerCopyIsDamaged`. Only its cold cases fail without the fix.
- **Rejected.** Copying every reachable object: an interrupted pruning would never resume from its staged packs.
- **Cost.** A pruning reads each newer pack that shares an object with an input, one after the other.
- **Elsewhere (from the code).** Merges and repacks read each input whole, with checksums, before they drop duplicates.
  [The retirement](retirement-relies-on-damaged-pack.md) had the same mistake.
