# Access tokens and SSH credentials

## Problem

Any of 200 instances must authorize any request with no shared state, and the first request of every git command has no
credentials. A lookup in the bucket would add a round trip (about 55 ms) to a push whose floor is three.

## Decision

A token is a JWT signed with Ed25519, so instances hold only public keys and a compromised one cannot issue tokens. The
401 and every refusal cost no store request; an end-to-end test compares the store's counters around them.

| Path (`go test -bench . ./internal/transport/auth ./internal/transport/httpserver`, shared machine) | Time | Allocations |
|---|---:|---:|
| Verify the signature and parse the claims | 75 µs | 52 |
| Cached grant, keyed by the token's SHA-256 | 0.7 µs | 1 |
| Whole 401 response with its log record, without the socket, on a loaded machine | 13 µs | 34 |

The cache saves 74 µs for each request that repeats a token on an instance. With 200 instances and a token per agent
most lookups miss, so its gain in the main job is small. It stays for busy tokens on few instances. It holds only valid
tokens, so invalid ones cannot evict them, and a hit still checks the expiry.

Tokens have no key ID. Each active key is tried, which costs one more verification during a rotation and spares other
issuers a fingerprint convention. There is no `nbf` claim, so an instance with a slow clock does not refuse a new token.

## Choices that fail closed

| Case | Choice | Reason |
|---|---|---|
| Ref patterns with scope `admin` | refused | An administrator could delete the repository and bypass them. |
| Ref patterns with scope `read` | refused | They would seem to hide refs, and do not. |
| Pattern `acme*` | refused | It would also match the namespace `acme-corp`. |
| SSH certificate without packlog's extensions | refused | The same authority often signs login certificates. |
| Unknown `authorized_keys` option or `@packlog` extension | error | It may be a restriction, or a misspelled one. |
| Token for `git-lfs-authenticate` | its own signing key | Deriving one from the host key would let that key issue tokens. |

## What went wrong

- `token create --ref "$UNSET"` issued a token for every ref, because the flag library drops an empty list element. Trying
  each flag with an empty value found it. The command now splits the list itself.
- `pem.Decode` skips a malformed block silently, which would drop one key of a rotation file. The loader counts blocks.
- A key's text passed in place of its path would be copied into the log by the "no such file" error. It is now refused first.
- Tokens from other issuers did not get the rule for SSH options: `"ref"` in place of `"refs"`, or a list that a program had filtered
  down to nothing, allowed every ref. Refusing only names close to `refs` would miss `branches`, so every unknown claim is refused.
- `token create` and a pasted SSH key defaulted to every repository, as with sshd. With millions of tenants that default is never the
  intended one.

## Skipping git's first 401

| Setting | HTTP requests | Median time of `git push` |
|---|---:|---:|
| Neither | 3 | 387 ms |
| `extraHeader` | 2 | 348 ms |
| `proactiveAuth` | 2 | 337 ms |

Measured with git 2.56 over 21 alternating one-file pushes each, with 50 ms between client and instance and 55 ms to the store, on a
machine with other load. The gain is one round trip to the server, so it is small inside a data center.
