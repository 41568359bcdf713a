# Clients starved HAProxy's internal connections

**Found by.** The push tester (a model).

**Symptom.** Of 7,950 simultaneous advertisements, hundreds got 503 although every instance was healthy.

**Cause.** A request that may be retried passes through HAProxy twice, and both connections count against the global `maxconn`.

**Fix.** Clients and attempts have separate limits, whose sum is below the global one. Both queue above their limit.

**Test.** `TestHAProxyQueuesClientsAboveItsConnectionLimit`, with a twentieth of each limit.

**Rejected or wrong.** An even split would let 4,400 long clones block all other requests.

**Cost.** HAProxy serves 6,800 clients at a time instead of 8,000, and needs about 18,000 file descriptors instead of 16,000.
