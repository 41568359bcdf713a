# A purge took a fork for the source

**Found by** the collect tester (a model).

**Symptom.** A repository was renamed, forked to its former name and deleted. Its purge exited with 0 although the fork served the
secret.

**Cause.** A deleted fork's purge ignores what its sources reach, and it found those sources by name. It also pooled all deleted
repositories of a name, so the source of one hid the objects of another.

**Fix.** The scope is a list of repositories, each with its own segments of logs and its own sources. `LocateRepository` finds
each source under its current name.

**Test.** `TestPurgeFindsForkAcrossReusedNames`.

**Cost.** None.
