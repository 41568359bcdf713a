# A backlog of large slots exceeded the memory limit

- **Found by:** an independent model test with large inputs.
- **Symptom:** A sweep took 565 MiB under a limit of 256 MiB for 48 pushes of 50,000 refs.
- **Cause:** It decoded 64 slots at once, and encoded all their events before it truncated the message.
- **Fix:** The slots in progress share 32 MiB, charged by their listed sizes. A message with too many updates is truncated without being encoded.
- **Test:** `TestSweepReadsFewLargeSlotsAtOnce`.
- **Cost:** One listing per batch. Large slots are posted a few at a time.
