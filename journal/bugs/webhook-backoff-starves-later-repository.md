# The timeouts of one tenant starved the webhooks of later repositories

**Found by** an independent model test of clients.

**Symptom.** While the receiver timed out for 64 messages of `acme/*`, no sweep posted the event of `zeta/app`.

**Cause.** 64 messages that time out counted as an unavailable receiver, and every sweep spent its attempts on the same first repositories.

**Fix.** The receiver counts as unavailable only after timeouts for 64 repositories, and each sweep shuffles the repositories of a page.

**Test.** `TestRepositoriesWhoseMessagesTimeOutBlockNoLaterOne`.

**Cost.** A receiver that never answers delays an instance's sweep by the timeouts of 64 repositories before the first pause, where it was 64 messages.
