# Revoking a token

## Problem

The only way to stop a leaked token was to restart every instance without its key, which stopped all of that key's tokens.
A revocation has to reach 200 instances within 10 s through the bucket. An idle instance may send no request, and a push may not wait longer.

## Storage

| Option | Check for news | Verdict |
|---|---|---|
| One key per revoked token or subject | 2 GETs per token and instance | With a token per agent nothing is shared: 4 GETs per push. |
| The same keys, listed | 1 LIST, $5 per million | A quiet push costs about $27 per million, and would pay it in full. |
| One key, overwritten | 1 GET | Without `If-Match`, concurrent revocations lose each other. |
| Numbered changes | 1 GET of the next number | An instance that was idle for a day replays that day. |
| Numbered revisions of the whole list | 1 GET of the next number, $0.40 per million | Chosen. Catching up adds one LIST and at most one GET. |

Revisions are never deleted, since an absent successor is the proof of being current; [a listing now backs it](bugs/lost-revision-disables-revocations.md). Stored bytes are therefore revocations times live
entries, which is why a token's entry ends with the token.

## No timer, and no wait

A timer would make idle instances send requests, and would be late after a pause. So requests drive the refresh: from 6 s of age it runs in the
background, and a list older than 9 s allows nothing. Age counts from when the GET was sent, so an answer that sat in a socket during a
pause does not count as new.

That leaves the first request of an idle instance, which is the usual case for a burst. Waiting first would add one round trip to the advertisement
and one to the push. The check is split instead: it starts with the request, and ends before the first response byte or the upload. By
then the request's own sync has taken a round trip too. Two cases still wait: the first request of an idle instance after a
revocation, for up to two more round trips, and API and LFS requests on an idle instance, which check first because they have many places that write.

## What nearly went wrong

- The first ID of a token was the hash of its text. Go's base64 decoder skips line breaks even in strict mode, so the holder could have
  respelled the signature. The ID covers only the signed part.
- Ed25519 is deterministic, so two tokens with the same flags in one second were the same token. They now have a nonce.
- An instance that has not yet seen a subject's revocation still issues Git LFS tokens over SSH. With their own issue time they would outlive the revocation by an hour.
  They inherit the time of the SSH credential.
- Protocol v2 over SSH runs any number of fetches in one session, so the check is repeated for every write.

A subject's revocation compares the issuer's clock with that of the revoking command. An issuer whose clock is ahead by some seconds has its tokens from
those last seconds survive. Blocking the subject for good needs no clock, but then an agent could never get a new token under its name.
