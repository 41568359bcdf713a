# The timeout of a webhook included the wait for a connection

- **Found by:** an independent model test of clients.
- **Symptom:** With over 256 messages in flight, a receiver that needed 8 s acknowledged almost none.
- **Cause:** Each request got its connection shortly before its deadline.
- **Fix:** A request takes one of 256 permits before its 15 s start.
- **Test:** `TestWaitForAConnectionDoesNotCountTowardTheTimeout`.
- **Cost:** None.
