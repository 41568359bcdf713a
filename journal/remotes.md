# Fetching from and pushing to other servers

**Problem.** A platform that was built from the manual needed a mirror on disk for each repository that it synced, and credentials for the whole bucket to import one.

**Design.** `gitremote` speaks to the other server. `remotesync` plans the refs. A fetch passes the downloaded pack to `ingest`, and a push selects objects with `revwalk` and `packgen`, as a clone does. A long transfer has a record under `derived/`.

## Choices

Only the chosen options were built. The others were rejected by reasoning, and have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Client | About 900 lines over `pktline` and `protocol` | go-git: a large dependency for a few message types, and Git LFS would still need the same guard for redirects and credentials |
| Protocol | v0, which every server has, and whose advertisement a push needs anyway. It is filtered while it streams. | v2 saves the listing of unselected refs, but is a second parser, and needs v0 as a fallback |
| A call that outlasts its connection | The transfer continues in the process. A repetition on any instance waits for its record, and then runs again. | Batches of commits: a server sends no commit list without `filter`, which `git http-backend` refuses by default. A table in memory: built first, see below. Keepalives: the status would be sent before it is known. |
| The answer to a repetition | Never earlier results, whose listing may precede the call. An earlier failure, once, if no caller has received it. An earlier rejection, for a ref with the same two values. | Without the second rule, a transfer that fails after the balancer's timeout never shows its error |
| A rejected ref | The push is repeated without it. Rules and stored commits decide most refs before the download. | All or none: one diverged branch would stop a mirror |
| Git LFS | `ingest` stops at missing pointers, and starts again once they are fetched | Downloading inside validation holds the push's memory for as long as the remote takes |
| Common history | Advertised values that the repository has, and 32 samples of the last 32, 1,024 and 32,768 commits | Advertised values alone, as in `git push`: the test in which both sides have moved would send the whole history |

## Measured

git.git, all branches and tags: 1,032 refs, 427,041 objects, 316 MiB. `git http-backend` 2.39.5 on loopback, and `packlog dev` with 8 threads and 30-80 ms of store latency. One run each, on a shared machine of 32 cores with a load of 50-60, so the times are rough.

| Transfer | packlog | git 2.39.5 |
|---|---:|---:|
| First fetch; `git clone --bare` | 19.0 s, peak RSS 439 MiB | 32.3 s |
| The same by `repo import URL` | 20.2 s | |
| Fetch without a change | 0.10 s | |
| Push of `master~200` to an empty repository | 37.5 s, 325 MiB in the end | 27.9 s, 320 MiB |
| Push of the next 200 first-parent commits | 2.4 s | 3.3 s |

The first push is slower than git's. It ran on the unoptimized pack of the fetch, and it spools its whole pack before it sends a byte, so that the request has a length and can follow a redirect.

With a client timeout of 5 s and 3 instances behind the random balancer, the fifth call returned after 29 s. The log had one slot, and `verify` passed.

## The table in memory

The first version kept its jobs in a map of each instance. A review found four faults:

| Fault | Now |
|---|---|
| Under random routing each repetition started another download, and a failure was reported only by the instance that had it | A job writes a record every 5 s and when its caller disconnects. A call costs one GET more. |
| One rejected ref made the whole result a retained failure. For 10 minutes a later push was told `updated`, and its new commit was not sent. | Only the rejections are kept |
| The key had the token's subject but not its limits, so a token without limits got another's 403, and a new token the 401 of a revoked one | The key has the limits, and a 401 is not kept |
| Of two concurrent copies of a push, one reported `remote_rejected` for a ref that had its value | It lists the remote's refs again after a rejection |

The key omits the remote's credential, since a weak password could be tested against the hash. So a repetition with another credential can get one earlier failure.
Its caller has the same subject and may write the same repository, and the message says that it is that of an earlier copy.

## Limits

- Copies of a request that start within 5 s of each other both transfer the pack. The first to commit wins, and the other reports `up_to_date`.
- Each ref that only the downloaded commits can reject costs one more indexing of the pack.
- After such a rejection the other refs are downloaded again. At first the one pack was stored, as by `git fetch`: a purged secret that the remote still had in a diverged branch became readable by its ID again.
- An import from a URL is one batch, so its memory follows the object count.
