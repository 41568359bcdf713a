# Messages that timed out delayed or starved those of other repositories

- **Found by:** two independent model tests of clients and connectors, by reading. Go tests confirmed both.
- **Symptom:** While one repository wrote 10 slots a second whose messages timed out, no other got a prompt delivery. And behind 200 repositories that
  timed out, one on a later page of the sweep got no attempt in any sweep, unless its instance had another success.
- **Cause:** All prompt deliveries shared 256 connections and 32 MiB. [The backoff](webhook-backoff-starves-later-repository.md) posted nothing, and only the order within a page was random.
- **Fix:** An instance remembers the timeouts of each repository. Those with one in the last 3 minutes share 128 connections for prompt deliveries, and the others have 4 MiB more.
  During the backoff, a sweep posts one message each of up to 64 repositories in the background. It skips those that timed out within a delay of at least an hour, which doubles, so successive sweeps reach every repository.
  A success ends the backoff, and delivers the rest of its repository.
- **Rejected:** Starting each sweep at a random page. Instances divide a sweep by a chain of cursors, and a repository would still get its attempt only by chance.
- **Limits:** Each sweep reaches at least 64 more repositories, so behind 200 that time out, the test's repository is delivered within three sweeps. A restart, or 32,768 remembered repositories, resets the order.
- **Test:** `TestBusyRepositoryWhoseMessagesTimeOutDelaysNoOther`, `TestRepositoryOnALaterPageIsDeliveredDuringTheBackoff`.
- **Cost:** During the backoff, a receiver that never answers has up to 64 more open requests per instance. Its retries get 128 connections instead of 256. Up to 4 MiB of memory each for
  the reserve and the timeouts, and that of 64 messages.
