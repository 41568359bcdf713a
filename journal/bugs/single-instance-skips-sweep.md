# A single instance skipped whole sweeps

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** A webhook took up to 2.5 sweep intervals.
- **Cause:** The instance slept for 0.5 to 1.5 intervals, and so could join one round twice and miss the next.
- **Fix:** It sleeps until a random time in the next round.
- **Test:** `TestSingleInstanceJoinsEverySweep`.
- **Cost:** None.
