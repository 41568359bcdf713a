# A retried slot write left a gap and answered `ok`

**Found by** the tester of known bugs (a model). The store crashed during a slot's PUT and lost the preceding slot. The retry succeeded, and
other instances answered 500.

**Cause.** Only a slow request made the last slot suspect, and neither the retry nor the verdict waited for its confirmation.

**Fix.** Every failed attempt other than throttling, on any log of the process, makes the last applied slot suspect. Each attempt of a slot
or checkpoint write, each verdict and each fresh read waits for the confirmation. A pusher then also checks its pack, and stores it again if
the restart lost it.

**Test.** `TestPushAcrossABriefRestartConfirmsThePrecedingSlot` and the others in `repolog/interruption_test.go`.

**Wrong guesses and alternatives.** A slot that names its predecessor would detect the break but not prevent the write.

**Cost.** After a failed request, each log that is in use reads one or two slot prefixes, and each waiting push one byte of its pack.
