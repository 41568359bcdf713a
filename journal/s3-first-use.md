# What the first use of AWS S3 would have met

## Problem

packlog has never run against AWS. A model-labelled review compared the store client with AWS's documentation and SDK, and ran it against mocks with one injected behavior each.
It found six faults. Two concern [deletions](deletion-pacing.md). No cloud store was contacted for any figure here.

| Fault | Evidence | Change |
|---|---|---|
| The probe did not test the order of common prefixes | SeaweedFS 4.53 passed `doctor`, and the repository list then omitted 1-2 of 6 names | One more LIST, in the same round trip. One probe key moved into a directory, so there is no further write. |
| `AccessDenied` on a PUT was retried on every store | A push waited 61 s over 96 denied PUTs, and was told that the store is unavailable | It is final unless the profile is that of a store on a file system, and is retried there for 10 s. The client and `/storez` name the denial. |
| A canceled request lost its connection after a chunked reply, which is how S3 sends errors and listings | 612-616 new connections for 1,000 pushes, against 192-230 | The body is read up to the same 64 KiB |
| Each new connection needed a lookup, and took the first address | AWS advises spreading connections over its addresses. Not measured. | `hostdial`, and `ndots: 2` in the Kubernetes manifest |

A denied upload still has an unknown outcome for the client, because an earlier attempt or a hedge may have been stored.

## Addresses

| Option | Result |
|---|---|
| A caching `net.Resolver` under `net.Dialer` | Not built: the dialer would still prefer the first address. |
| The cache library `otter`, with refresh and expiry | Built and dropped: expiry starts a goroutine that wakes in an idle process, and outlives a test in virtual time. |
| **`singleflight`, one entry per host, and a random order** | Chosen. Addresses are refreshed after 5 s without delaying a connection, and serve for a minute while lookups fail. |

Dialing an address directly loses the fallback of `net.Dialer` between IPv6 and IPv4. So `hostdial` starts the next address after a failure or 250 ms, which also hides a lost SYN.

## The latency `s3` of the fault proxy

It had assumed medians of 20, 50 and 70 ms, and one spread. Its GET had half of the measured p95. It is now a log-normal fit per kind of request:

| Request | Published | Median; sigma | p95; p99 of the fit |
|---|---|---|---|
| GET | median 27 ms and p95 75 ms (Bodner et al., arXiv 2501.07771) | 27 ms; 0.62 | 75; 114 ms |
| Writes | median 40 ms (the same); median 30 ms and p99 88 ms (sirupsen/napkin-math, pull request 39) | 40 ms; 0.46, the spread of the second source | 85; 117 ms |
| LIST | median 24 ms and p99 46 ms (napkin-math) | 24 ms; 0.28 | 38; 46 ms |

The fit lacks the far tail, where the slowest of a million GETs took 10 s: add `--store-tail`. It ignores that a full page takes about 150 ms to list. We found no distribution for put-if-absent.
Earlier entries of this journal that use `s3` have the former distribution.
