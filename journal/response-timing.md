# When the response to a write starts

## Problem

The response to a push started with its first keepalive, 5 s after the command list, or else with its report. Both were wrong.
Our own balancer relays both directions at once and never loses a connection, so no test showed either.

| Start | Observed |
|---|---|
| While the body arrives | Through Traefik a slow 12 MiB push lost 256 KiB. nginx stopped forwarding the body of a queued push. |
| After the verdict | An instance was killed after it had created the slot. libcurl saw a reused connection close without a byte, and resent the POST. Git printed `[remote rejected]` for the applied push. |

## Options

| Option | Verdict |
|---|---|
| Answer `ok` when every ref already has its new value | Two independent clients with identical commands would both get `ok`, and creating a ref could not serve as a lock. |
| Spool the whole body in the transport, then respond | A second copy of every pack on disk. |
| A callback from `ingest` after the pack | Ties validation to one transport, and a pack's end is not the body's end. |
| The reader of the body withholds its last bytes until it has seen the end, and sends the header first | Chosen. No later code can store a push before the header is written. |

The cost is one more write per push. A refusal now waits for the rest of the body too, up to 64 MiB.

A header can still be lost with its connection, and the API cannot send a status before it has one. Only an
[idempotency key](balancer-retries.md) closes those cases.

## Git LFS

`git-lfs` sets a 30 s deadline on each read, and an instance stores an object only after it has verified all of it.

| Option | Verdict |
|---|---|
| Store parts while the body arrives | Hides most of the time, but not a slow completion or a slow log. The store interface would need a streaming write. |
| `102 Processing` | Not tried: every proxy on the way would have to forward it. |
| Status 200 with keepalives | Alone it is a wrong answer: `tq/basic_upload.go` discards the body and its error, so a failed copy counts as stored. |
| The same, with the `verify` action | Chosen. It costs one request and one sync per object. |

Only a URL from a batch response asks for the early status, so a program that sends a plain `PUT` still gets its result as the status.

## The scheme of transfer URLs

A transfer URL must be absolute, and a TLS listener that only forwards TCP leaves no trace in the request. The old guess, `http`, made
`git-lfs` send its token in plain text. Always guessing `https` would break every port forward on a laptop. So the guess is `http` only for
a loopback host or the listener's own port, and a guessed `http` URL carries no token: `git-lfs` adds the one from the remote's URL
only if scheme and host match.

Wrong guess: that `git-lfs` can always supply the token itself. It cannot with one from `git-lfs-authenticate`, which the SSH test
showed. That answer now includes `X-Forwarded-Proto`, which the client sends back.
