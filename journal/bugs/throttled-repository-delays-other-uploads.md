# One repository's throttled uploads delayed those of all others

**Found by** an independent model test of the log. Pushes to another namespace took 5.2 s instead of 0.14 s.

**Cause.** All repositories share the queues of uploads and of manifest reads, and those ignored which repositories the store had throttled. Also, the four shards of one repository counted as four repositories, and so as a quota of the whole bucket.

**Fix.** The queues have the scope of the other limits: while at most three repositories are throttled, only those wait. Shards count as their repository.

**Cost.** An overload of the whole bucket admits the uploads of up to three more repositories before all wait.

**Test.** `TestQueueDelaysOnlyTheThrottledRepository`.
