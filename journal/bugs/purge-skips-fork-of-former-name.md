# A purge missed the fork of a former name

**Found by** the collect tester (a model).

**Symptom.** A repository was forked, renamed and deleted. After the retention period its purge exited with 0 although the fork
stored the secret.

**Cause.** The search followed pins, and collection had released the pin that linked the new name to the former one.

**Fix.** `loadAncestry` follows the `create` operations in the logs, which outlast their pins, and the search starts from every
name that it finds.

**Test.** `TestPurgeFindsForkAcrossReusedNames`.

**What failed.** Keeping the pin while a former name has forks would leak it: nothing visits the new name when the last such fork
goes.

**Cost.** A purge reads the first slot of each ancestor, or of a reused name the slots up to its last creation.
