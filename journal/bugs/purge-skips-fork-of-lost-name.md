# A purge missed the fork of a name that the backup lacked

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** A backup overlapped a rename and a fork of the new name. After the restore, a purge exited with 0 while the fork served the secret.

**Cause.** A purge follows pins, and only an existing repository can take a replacement pin.

**Fix.** A repository whose pin is lost writes an empty key under `links/` for each owner of what it inherited. A purge follows such a link in both
directions while its holder still has that source.

**Test.** `TestPurgeFindsAForkOfANameThatTheBackupLacks`.

**Notes.** Cost: one listing per search of a fork network. The keys stay, like logs.
