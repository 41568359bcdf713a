# Collection released the link of a restored repository

**Found by** the collect tester (a model).

**Symptom.** A repository was restored after a fork had used its name, and then renamed. Its purge exited with 0 although one of
its forks stored the secret.

**Cause.** `findSourceOfPin` took the newest source before the pin, which after such a restore belongs to another repository.

**Fix.** It finds the repository of the pin in the name's incarnations, unless the settings of the existing repository identify
the source. `listPacksOfFormerNames`, which compared names too, now uses `loadAncestry`.

**Test.** `TestPurgeFindsForkAcrossReusedNames`.

**Cost.** Collecting a deleted fork whose name was reused reads that log up to its last creation.
