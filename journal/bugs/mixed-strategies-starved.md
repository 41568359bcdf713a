# A `group` instance starved a cooperative one

**Found by** the core tester (a model). Its pushes waited for up to 106 s.

**Cause.** A combiner may write only 8 slots after the start of its last listing, and the other instance's slots counted too.

**Fix.** The limit does not apply after a slot of a writer that does not combine. The slowest push of the reproduction took 6.5 s.

**Test.** `commitpolicy/testdata/unlisting_rival.txt`.

**Cost.** None.
