# A skewed clock hid the first events of a subscription

- **Found by:** an independent model test of clients.
- **Symptom:** If the first instance with a webhook URL was 25 s ahead, sweeps never posted the events of its first 20 s.
- **Cause:** The subscription started 5 s before that instance's time, and was compared with the writers' timestamps.
- **Fix:** It starts 35 s before the store's time.
- **Test:** `TestSubscriptionCoversAWriterWhoseClockIsBehindTheSubscriber`.
- **Cost:** Up to 30 s more of earlier events are posted.
