# The build of a tree snapshot reserved no memory

**Found by** a model, by reading the code. Its test then showed the second cause.

**Symptom.** A build for 2,000 files at a depth of 100 held 56 MB, and had reserved 0 bytes.

**Cause.** Each object kept its whole path. And the build reserved only if `Reservation.TryGrow` failed, which an empty reservation never does.

**Fix.** The build always reserves, and skips a layer that needs more than a job may have. Paths only order the layer, so it keeps their first 192 bytes. Charging whole paths would still let one batch of trees exceed any limit.

**Test.** `TestBuildWithLongPathsStaysWithinItsReservation`.
