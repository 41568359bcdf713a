# The cost of the development cluster

## Problem

The benchmarks run the store, the fault proxy, the balancer and 200 instances on one machine. CPU time that the test
equipment uses is missing from the product, and its queueing shows up as the product's latency. All figures are CPU time per
request, with 16 concurrent callers (4 for listings and large objects), on 32 shared virtual cores.

## Proxy and balancer

| Relay | GET 1 KiB | GET 1 KiB, one thread | GET 4 MiB |
|---|---:|---:|---:|
| `httputil.ReverseProxy` | 701 µs | 192 µs | 5.2 ms |
| `internal/dev/httprelay` | 199 µs | 109 µs | 3.2 ms |

The relay handles a request on one goroutine, forwards the head as the bytes that arrived, and splices long bodies from socket
to socket. The standard proxy hands each request between several goroutines, and a hand-off wakes a thread. Forwarding bytes
also keeps S3 signatures valid, and lets the proxy reset a connection at an exact point.

The balancer must not repeat a request, yet a rolling restart must fail none. It therefore learns about a drain before the
listener closes (it polls `/readyz`), and checks with a non-blocking read that an idle connection is still open. With polling
always on, 200 idle instances and the balancer used 0.65 cores of a loaded machine, so it stops while the balancer has no traffic.

## Threads and garbage collection

The first measurement was several times what we expected. The cause was the Go runtime, in every process:

| Setting | Client, GET | Store, GET |
|---|---:|---:|
| `GOMAXPROCS=32` | 479 µs | 611 µs |
| `GOMAXPROCS=32 GOGC=800` | 276 µs | 407 µs |
| `GOMAXPROCS=4` | 193 µs | 342 µs |
| `GOMAXPROCS=1` | 126 µs | 207 µs |

The store, proxy and balancer keep all threads, since they must not become the bottleneck, and run with `GOGC=800`. Each
instance gets four times its share of the cores, and at least two threads, much as a container's CPU limit would give it.

## Listings

versitygw reads three extended attributes for each listed key. Its listing hook lets us skip them: a LIST of 1,000 keys fell from
38 ms to 10.7 ms of the store's CPU time (both with `GOGC=800`), which was latency on top of the injected 30-80 ms.
We did not replace its metadata store altogether: its conditional writes are the reason why we use it.

## Embedding the store

Linking versitygw took the executable from 26 MB to 49 MB, and the peak resident size of `packlog --version` from 15 MB to
21 MB. A second executable would avoid that, but `go run ./cmd/packlog dev` would no longer be one command. We kept one. The
gateway is its own package, so that nothing else links it.

## Children

Linux's parent-death signal follows the *thread* that forked, and exists nowhere else. Instead all children join the process group
of a one-line shell that kills the group when its input closes. That covers SIGKILL of the parent, stopped children and MinIO.

Ports come from below the ephemeral range. Otherwise an outgoing connection could take the port of an instance while it restarts.

## Reads under sustained load

versitygw's GET resolves the path several times, reads about ten extended attributes and allocates two buffers. The embedded store now opens the
file once, reads only its ETag and skips the bucket's ACL. Writes, conditional reads and signatures are still versitygw's. In three alternating
runs of `sustained`, the store's CPU time per push fell from 3.16, 2.98 and 3.41 ms to 2.31, 2.22 and 2.46 ms. This is a gain of the test
equipment, not of the product.

Raising the scheduling priority of the store and the proxy brought R from 82 to 60 ms, and left the p99 above 1.1 s (one run). The queues
move to the instances, so it was not kept.

## Syncing the embedded store

versitygw syncs nothing, so `packlog dev --data` could lose acknowledged pushes in a power cut. Syncing after the write is not enough: an empty
slot file could survive, and another instance could read a slot, and acknowledge its own push in it, before the writer's sync. So the store syncs the
file before it is linked and its directories afterwards, and a GET, LIST or refused PUT waits for the writes that it may have seen. A test checks
that order; no power cut was tried. Benchmarks keep the store that does not sync.
