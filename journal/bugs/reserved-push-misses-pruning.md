# A push that waited for a reservation missed a pruning

**Found by** a model's reading of the path of a push, and then shown by a test.

**Symptom.** A push relied on a stored commit that no ref reached, and waited for a merge's reservation of its branch. A pruning removed that commit meanwhile. The push got `ok`, and its ref pointed to an object in no live pack. Release 0.4.0 has the same code.

**Cause.** The wait moves the push to each fresh state, so that a conflict ends it early. The upload then named the last of those as the slot of its validation, so the log saw no pruning after that.

**Fix.** The upload names the slot on which the push was validated. The log answers `revalidate`, and the push is validated again.

**Test.** `TestPushThatWaitsForAReservationIsValidatedAgainAfterAPruning`.

**Cost.** A pruning during that wait costs the push one more attempt.
