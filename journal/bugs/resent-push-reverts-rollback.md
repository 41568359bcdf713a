# Open: behind a keep-alive proxy, one git push can apply twice

**Found by.** The known tester (a model).

**Symptom.** The proxy loses the response, another client rolls the push back, and the connection closes. libcurl resends the push, which reverts the
rollback.

**Cause.** The proxy drops the hop-by-hop `Connection: close` that [prevents the resend](push-on-reused-connection.md). The copy then equals, byte
for byte, a deliberate second push after the rollback, which must succeed.

**Fix.** None on the server. Direct connections and the documented settings of HAProxy, nginx and Traefik are not affected, nor is a push with a key.

**Test.** `TestPushThatIsResentThroughAKeepAliveProxyAppliesOnce`, an expected failure.

**Why the POST must differ.** Take two runs that agree up to the rollback. In one, the user pushes again. In the other, the same subject runs `git push --dry-run`, and then libcurl
resends. Through the proxy, the instances get an equal advertisement request and an equal POST at the same times. One must apply and one must not, so no state in the
bucket can decide. The POST has to echo something from its own advertisement.

**Attempt.** A prototype server put a nonce into each part of the advertisement, for git 2.39.5 and 2.56.0 with default settings:

| Carrier | Result |
|---|---|
| `session-id`, `push-cert`, `agent`, an unknown capability, a cookie, `ETag`, the Basic realm | Not echoed |
| A redirect with the nonce in the query | Every push fails: "unable to update url base from redirection" |
| A redirect with the nonce in the path, after authentication | Not echoed with a credential helper |
| The same before authentication | Echoed. Every push without `--quiet` prints "warning: redirecting to", and fails with `http.followRedirects=false`. |

So the only carrier breaks pushes that work today, also on direct connections. Two ideas were ruled out on paper. Varying the offered capabilities carries about
three bits, and withdraws documented ones. Refusing the first equal push after a rollback refuses the deliberate one too.
