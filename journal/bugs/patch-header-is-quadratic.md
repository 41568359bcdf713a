# A long patch header used a core for minutes

**Found by** an independent model test of large inputs.

**Symptom.** A `diff --git` line with a million spaces kept its API permit for minutes, also after its client had left.

**Cause.** The library scanned the rest of the line at each space.

**Fix.** The search for the separator is linear, and a header line has at most 64 KiB. The search for hunks has a limit too, and the context is checked after each file.

**Test.** `TestPatchWithALongHeaderIsRefusedQuickly`.

**Cost.** A header line is limited to 64 KiB.
