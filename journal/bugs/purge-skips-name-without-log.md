# After a restore, a purge skipped a name without a log

- **Found by** the operator tester (a model).
- **Symptom.** A repository was renamed and repacked between the two backup commands. After the restore, its purge exited with 0 while `packs/` of the new name held the secret.
- **Cause.** A purge followed pins, sources, redirects and links. Only the pin's announcement named the new name, and the purge deleted that.
- **Fix.** A purge first follows such announcements, from every relative, and collects each free name that they lead to. It also deletes the derived keys of a name without a log.
- **Rejected.** Treating those names as relatives: an unrelated repository that has since taken one would be reported as a holder.
- **Test.** `TestPurgeCollectsTheNamesWhoseLogsABackupLacks`.
- **Cost.** In a purge, one more sync and two LISTs per relative, and a GET per announcement of an operation without a pack.
