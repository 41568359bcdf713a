# A failing collection blocked the webhooks of its repository

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** After an outage of the receiver, a repository with a lost pack never got its messages.
- **Cause:** The retry is a due marker, which selects a collection, and that delivers only near its end.
- **Fix:** A failed collection delivers too.
- **Test:** `TestRepositoryWhoseCollectionFailsGetsItsMessages`.
- **Cost:** None.
