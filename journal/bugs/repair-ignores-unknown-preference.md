# `repair` ignored a `--prefer` that matched no push

**Found by** an independent model test of the operator's commands, as a lead.

**Symptom.** With a mistyped ID and `--force`, `repair` accepted the oldest of two conflicting pushes, not the one that the operator had named, and exited with 0.

**Cause.** A preference only confirmed the pushes that it matched.

**Fix.** `repair` exits with 2 and changes nothing if a preference matches no upload and no push in the log. A log without a gap ignores preferences, so the command can be repeated.

**Test.** `TestPreferenceThatMatchesNoPushIsRefused`.

**Cost.** One more read of the log if a preference names a push before the gap.
