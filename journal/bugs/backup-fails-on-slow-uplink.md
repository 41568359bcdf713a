# `backup create` failed on a slow uplink

**Found by** an independent model test of assumptions about stores.

**How it showed.** At 16 and at 48 Mbit/s it ended with "unavailable", although every upload made progress.

**Cause.** The client cannot see the progress of bytes in a socket's buffer, and assumes 64 KiB/s. The 256 uploads each had less, timed out together, and were repeated together.

**Fix.** An upload that times out lowers the number of concurrent uploads to a quarter, and waits for a new permit. Each success raises that number slightly. A restore's uploads have the same limit.

**Wrong guesses.** Lowering the limit alone would not do, since the retries of the running uploads hold their permits. A slow start would not help when large packs follow many small ones.

**Cost.** Nothing on a fast link. An outage of the store is reported up to 40 s later.

**Test.** `TestUploadsUseMostOfASlowLink`, `TestUploadsFailOnADeadLink`.
