# Ref advertisement: encode per chunk, concatenate deflate blocks

## Problem

Every push downloads every ref, because the client takes its old values from the advertisement. At 50,000 refs that is
3.6 MB, and in a burst the state changes with every slot, so a cache keyed by slot would rarely hit.

The floor is the cost of copying the response to the socket, plus encoding the refs that changed.

## Design

The ref map is persistent, in chunks of 128 to 256 refs, and a chunk's address changes only with its refs. The cache
keys an encoding by a weak pointer to the chunk, so an entry disappears with the last state that holds the chunk and
needs no invalidation. The same cache serves the push and fetch advertisements and `ls-refs`.

Each chunk is compressed by itself and ends with a sync flush. Such runs of deflate blocks can be concatenated into one
gzip member. The member's CRC-32 comes from the chunks' CRCs with one polynomial multiplication each, so a compressed
entry does not keep its text.

## Measurements

`go test ./internal/service/advertise -bench .`, single runs on a shared 32-core machine at load average 3. Each iteration
updates one ref, builds the response and copies it to a discarding writer.

| Refs | Encoding | Bytes | Encode everything | Encode the changed chunk |
|---:|---|---:|---:|---:|
| 1,000 | plain | 70,927 | 0.16 ms | 0.03 ms |
| 1,000 | gzip | 25,592 | 0.63 ms | 0.10 ms |
| 50,000 | plain | 3,638,927 | 8.3 ms | 0.43 ms |
| 50,000 | gzip | 1,278,298 | 29.9 ms | 0.53 ms |

Compression levels, at 50,000 refs with nothing cached:

| Level | Bytes | Time |
|---|---:|---:|
| Huffman only | 2,104,790 | 21.3 ms |
| **Best speed** | 1,278,298 | 29.9 ms |
| Default | 1,305,803 | 51.1 ms |

I expected Huffman coding alone to come close, since object IDs are random. It does not: it misses the repeated name
prefixes, and their letters widen the alphabet of the hexadecimal digits. The default level is slower and larger.

## Choices

- **No compression below 2,048 refs.** At 1,000 refs it saves 45 KB, which is 0.04 ms at 10 Gbit/s, and costs 0.47 ms
  on a cold instance, before the client inflates it. The threshold comes from that arithmetic; it was not swept.
- **Random eviction.** A listing scans its chunks in order, which is the worst case of LRU. Not measured.
- **Rejected without measuring:** advertising only some refs, which breaks `--force-with-lease`.

## SHA-256 and a repository that does not exist

The server cannot know the client's hash algorithm before the first push, so it offers `object-format=sha1` and
`object-format=sha256` together. Git 2.56 accepts that. Git 2.39 in a SHA-256 repository fails with "unexpected
capabilities^{}" on the 40-digit zero ID. With `.have` as the name on that line it works, and the SHA-1 tests pass
too. Other clients might take `.have` for a ref, so only user agents of git 2.29 to 2.49 get it. SSH has no user agent
at that point; OpenSSH clients get it too since the [compatibility review](compatibility-review.md).

## A wrong guess: mirroring 50,000 refs

The first end-to-end test of `git push --mirror` with 50,000 refs over HTTP hit its three-minute timeout, and I
suspected the server. The time is the client's: git 2.39 used 1.7 s of CPU for 2,000 refs and 8.1 s for 4,000. The same
mirror over SSH, with a second push that deletes 500 refs, passes in under 16 s including the test's build. So the
50,000-ref test uses SSH.

## Rejected: changed chunks without compression

Under sustained load every slot changes every chunk of the active branches, and an instance serves about one advertisement per slot, so
the cache never hits for them. Encoding and compressing them is 7.5-8% of the instances' CPU time. We sent the chunks of the last slot as stored
deflate blocks, up to 2,048 refs. `BenchmarkAdvertiseBusyRepository`, three alternating runs:

| | µs per slot and advertisement | Response bytes |
|---|---|---:|
| **Compressed** | 944, 550, 542 | 52,087 |
| Stored | 201, 250, 170 | 100,042 |

On separate machines a client then received 114 KB per push in place of 65. That is 4 ms at 100 Mbit/s and billed traffic, for 0.35 ms of
CPU time. Loopback had hidden the cost, and the change was reverted.
