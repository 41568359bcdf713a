# The S3 client

## Problem

Every instance probes, lists and reads the bucket on every request, and the main job runs 200 of them on one machine.
The client's CPU time per request competes with serving clones.

The floor is one write and one read system call plus a SigV4 signature. The fault proxy makes two writes and two reads
per request, and costs 76-109 µs on one thread of the test machine, so about half of that is the floor here.

## Options

CPU time of the calling process per request: 16 concurrent callers (4 for LIST), loopback, 32 shared virtual cores. The SDK
had its checksums off and 256 idle connections.

| Request | aws-sdk-go-v2 | net/http and the SDK's signer |
|---|---:|---:|
| GET 1 KiB, `GOMAXPROCS=1` | 234 µs | 126 µs |
| GET of an absent key, `GOMAXPROCS=1` | 258 µs | 93 µs |
| PUT 1 KiB, `GOMAXPROCS=1` | 395 µs | 194 µs |
| LIST of 1,000 keys, `GOMAXPROCS=1` | 23.7 ms | 2.6 ms |
| GET 1 KiB, `GOMAXPROCS=4` | 449 µs | 193 µs |
| GET 1 KiB, `GOMAXPROCS=32` | 782 µs | 479 µs |
| LIST of 1,000 keys, `GOMAXPROCS=32` | 35.1 ms | 4.5 ms |

net/http is about twice as cheap for small requests and nine times for listings, where it searches for tags instead of
running an XML decoder. A combiner lists hundreds of uploads on the critical path of a burst, so the SDK's 24 µs a key
would have been visible latency. The SDK still supplies credentials and signatures.

The price is our own code for seven S3 calls, which has never run against AWS itself. The conformance suite runs it on two
independent stores.

## Retries

- The retry period starts at a call's first failure, not at its start. Otherwise a process that was paused, or a large
  transfer, would get no retry at all.
- A token bucket for retries, as in the SDK, fails requests during throttling although the store is answering. We limit
  retries only while *nothing* succeeds. In the unit test 1,000 calls in an outage send at most 1,045 attempts.
- The parts of a multipart upload are retried one by one. `NoSuchUpload` restarts the whole upload, because a collector
  with zero grace aborts uploads in progress.

## Status 200 is not success

A mock store that answered one slot's PUT with status 200 and an `<Error>` body made an instance acknowledge a push that no slot held.
The client checked the body only of a multipart completion, where S3 documents this. Reading every other request found six more cases:

| Response | Former result |
|---|---|
| A part with an error body | An empty ETag in the completion |
| A completion with the error `InvalidPart`, which has an `<ETag>` element | Success |
| A batch delete with an empty, cut or foreign body | Success, so a purge could leave objects |
| A GET with an intermediary's page, or a body that ends with its connection | The object's content |
| A GET with another `Content-Range` than requested, or with one under status 200 | The wrong bytes |
| A listing without `IsTruncated`; any body as a listing of multipart uploads | The last page |

Searching every body for `<Error>` would have missed most of them, and would refuse an LFS object that is such a document. So each request names
its proof of success instead (`request.confirm`): an `ETag` header for a write, `ETag` or `Last-Modified` for a read, and a complete document with the
right root for the rest. A response without it is a transient failure. We do not compare the ETag with the body's MD5: it is not one under SSE-KMS.

## Wrong guesses

- We expected the choice of client to matter most. The Go runtime mattered more: the same code costs 479 µs with 32
  threads and 126 µs with one. See [development-cluster.md](development-cluster.md).
- We assumed that repeating a PUT is invisible. While versitygw replaces a key, it lists its temporary file
  (`.KEY.sgwtmp.N`) as an object. A conformance test for repeated PUTs found it; the client drops those names.

## Rejected: our own transport and signer

Under sustained load, store requests are about a third of an instance's CPU time. Two replacements were built and tested:

- a transport that writes a small request and reads its response on the calling goroutine, where net/http wakes two more (c49538b);
- a SigV4 signer that does not parse and copy the request, checked against the SDK's by a property test (bb6c4ca).

Instance CPU in ms per push, from three runs of `sustained` in which the executables served together:

| net/http and the SDK's signer | Our transport | Our transport and signer |
|---|---|---|
| 7.98, 7.75, 8.06 | 7.33, 7.55, 7.41 | 7.46, 7.10, 7.42 |

The transport saves 3-8%. The signer is within the range, although the SDK's takes 3.6% in the profile. Both were reverted: the targets are met without
them, and connection handling and signatures are better left to libraries that are used against S3 every day. The transport came back when the main job got a
target for CPU time: see [server-cpu.md](server-cpu.md).

The idle pool holds 1,024 connections, because a combiner reads 200-400 manifests at once. With 256, 5% of the requests on separate machines opened a new
connection. The effect of the larger pool was not measured.
