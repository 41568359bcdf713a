# Open: behind a keep-alive proxy, one git push can apply twice

**Found by.** The known tester (a model).

**Symptom.** The proxy loses the response, another client rolls the push back, and the connection closes. libcurl resends the push, which reverts the
rollback.

**Cause.** The proxy drops the hop-by-hop `Connection: close` that [prevents the resend](bug-push-on-reused-connection.md). The copy then equals, byte
for byte, a deliberate second push after the rollback, which must succeed.

**Fix.** None on the server. Direct connections and the documented settings of HAProxy, nginx and Traefik are not affected, nor is a push with a key.

**Test.** `TestPushThatIsResentThroughAKeepAliveProxyAppliesOnce`, an expected failure.

**Rejected or wrong.** The push would have to echo something from its advertisement. These were ruled out on paper: git keeps no cookie and sends no
session ID by default, and echoes a nonce only in a signed push. A redirect to a unique URL makes every push print a warning and changes the URL that
credentials and settings are matched against.
