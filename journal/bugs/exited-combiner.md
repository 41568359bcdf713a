# Sequential commands each waited for the previous one to combine

**Found by** the core tester (a model). After one overlap, each `repo fork` waited up to 21 s.

**Cause.** A command that took over marked its slot as a combiner's, and exited. The next one waited, took over and tripled the timeout.

**Fix.** The slots of commands state neither that their writer combines nor an extension, except before a large slot.

**Test.** `TestSuccessiveShortLivedClientsDoNotWaitForEachOther`.

**Cost.** None.
