# A repack dropped the delta of a large file that one push changed twice

- **Found by** the sixth tester of changes (a model).
- **Symptom.** A client at the previous push received 17 MiB instead of 1 KiB.
- **Cause.** Git sends the newest version as a delta against the one before the push. The repack [saved that delta](shallow-clones-recompress-large-file.md), but looked only for one against the previous version.
- **Fix.** A forward delta may have the base of the saved delta. Readers already use one only if the client has its base.
- **Test.** `TestRepackKeepsLargeDeltaThatSkipsAVersion`, which needs `TEST_LONG`.
- **Cost.** None.
