# Showing each write to an admission service

**Problem.** A platform could scan a push only after its webhook. Another agent read a pushed key for 3 s before a purge had removed it.

**Where.** `Repository.AdmitWrite` is the only caller of the hook. `ingest` calls it for every pack, after each validation and before the upload, so pushes, API commits, remote fetches, merges, queues and the copies from forks need no code of their own.
Git LFS objects do not pass `ingest`: their two writers call `AdmitLFSObject`. `TestEveryWriterOfObjectsAsksTheHook` fails for any other file that stores objects.
`commit.Write` sees both kinds, but only after the bytes of a Git LFS object are stored, and without the objects of a pack.

## How the service reads content

The content is on the disk of one instance, and the service's reads reach any instance. Only the last option was built.

| Option | Why not |
|---|---|
| Content in the request | The service must receive gigabytes to check a path |
| A URL of the one instance | The service would need a route to each instance, and a certificate for it |
| Upload the pack first | Any instance may commit an upload |
| A plain copy under `derived/` | A crash or a versioned bucket would keep a refused secret, which no purge knows |
| **An encrypted copy under `derived/`, whose key is the token** | One more PUT and DELETE, and twice the temporary disk |

The token names one key in the store, so it is limited to its write without a signing key, which servers do not have. Backups skip `derived/`, and collection, purges and `recover` already handle its keys.
A collection without a grace period can delete the copy early. The service's read then fails, and it answers 500.

## Other choices

- A refusal is the verdict `Invalid`, which a push does not record in the log. A merge records its message. A failed batch of merges was already repeated one request at a time, and a queue already halves a refused chain.
- "New" is decided on the validation's state. If a purge removes an object while the service decides, the log demands another validation, and the service sees that object then.
- Every path of a new blob is listed, or the write is rejected: a truncated list would let a file past a rule on paths. The walk compares each tree with the last one at its path.
- A Git LFS upload sends no keepalive for 20 s, because git-lfs prints no message after status 200.
- git-lfs repeated a refused upload 8 times, which took 37 s. Status 422 would end that, but git-lfs then continues the push without the message. Only an error in the next batch response does both, so the refusal waits under `derived/` for that request.
- A command has no hook. `gc` built a queue's candidate while the service was down, so an entry records that it needs admission, and a command leaves it to a server. Commands no longer take over a client's merge either.
- A merge call whose admission times out gets 504 instead of 503, because another call may still merge its stored request. Only a refusal in the log would prevent that, and it would also answer each retry with the same idempotency key.
- `--admission-fail-open` is off, since it stores unchecked content.

## Measured

A push in virtual time makes 8 store requests in 3 round trips without a hook, and 10 in 4 with one; a test pins both.

`packlog dev` with 2 instances and 30-80 ms of store latency, one run on a shared machine with a load of 50:

| Write | Result |
|---|---|
| API commit of one file, whose blob the service reads | 87-148 ms for admission, in 5 calls |
| Fetch of git.git, 427,041 objects | 42.6 s, against 19.0 s without a hook. About 9 s list the paths. The request has 38 MB. |
| Reading its pack of 316 MiB | 3.3 s |
| Reading one of its blobs | 0.77 s on average, because each delta base is a dependent read and nothing is cached between requests |
