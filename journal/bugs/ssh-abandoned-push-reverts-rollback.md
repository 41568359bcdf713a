# An abandoned push over SSH reverted a rollback

**Found by.** The second tester of clients (a model).

**Symptom.** An instance paused after its advertisement. The push was repeated elsewhere and rolled back, and the resumed instance applied it.

**Cause.** The observed slot dated from the end of the command list.

**Fix.** It is the slot of the session's advertisement, also if that is 0.

**Test.** `TestSSHPushDoesNotUndoARollbackAfterItsAdvertisement`.

**Cost.** A ref that changes and changes back during a pre-push hook now rejects the push.
