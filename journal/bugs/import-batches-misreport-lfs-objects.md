# An import in batches misreported missing Git LFS objects

- **Found by:** an independent model test of imports.
- **Symptom:** A resumed import exited with 0 and no warning, although checkouts failed. An import in batches warned although `.lfsconfig` named another server.
- **Cause:** Each push was checked by itself. A resumed import skipped the stored batches, whose findings the interrupted run had not printed. A batch has no tip from which to read `.lfsconfig`.
- **Fix:** The importer collects the findings, and reports them once the refs are set, unless an imported tip names a server. A resumed import indexes the stored batches again, without storing them.
  The command prints the warning before a repack, which may fail. Warning after each batch was considered: `--json` of the last run would still lack the objects.
- **Cost:** A resumed import reads and indexes its stored batches once more. It uploads none of them.
- **Test:** `TestMissingLargeObjectsDoNotDependOnBatchesOrInterruptions`.
