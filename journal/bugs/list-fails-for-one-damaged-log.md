# One damaged log failed a page of the list

**Found by** the operator tester (a model).

**Symptom.** With one gap in one log, `repo list` printed nothing and the API's list answered 500.

**Cause.** The page failed on the first error.

**Fix.** A name whose log is damaged, or has a newer format, is listed with the status `unreadable`, so that `verify` reaches it.
A failure of the store still fails the page.

**Test.** `TestListNamesDamagedRepositoriesAndDescribesTheOthers`.

**Cost.** None.
