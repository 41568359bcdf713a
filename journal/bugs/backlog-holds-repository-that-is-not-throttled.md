# Requests waited for minutes behind another repository's throttling

**Found by** a model that read the admission queue during a test of store faults. In the model, after 10 s of throttling of the whole bucket, requests waited for over 2 minutes while only one other repository was still throttled.

**Cause.** Whether a repository is throttled was checked only on arrival. Its backlog then drained at the rate that the other repository kept at its minimum.

**Fix.** A waiting request repeats that check every 5 s.

**Cost.** A timer for each waiting request. The wait still includes the 30 s for which a repository counts as throttled.

**Test.** `TestBacklogReleasesARepositoryThatIsNoLongerThrottled`.
