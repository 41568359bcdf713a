# `packlog log --json` lacked the `id` of each event

- **Found by:** an independent model test of reads.
- **Symptom:** A consumer of the command's output read null.
- **Cause:** The command printed the event without its position.
- **Fix:** It prints the feed's object. `--ref` still omits the other updates, as its help says.
- **Test:** `TestLogPrintsTheObjectsOfTheFeed`.
- **Cost:** None.
