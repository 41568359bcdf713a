# The token for Git LFS allowed more than its SSH certificate

**Found by.** The push tester (a model).

**How it showed.** The token of a certificate with `source-address` updated refs over HTTP from another address.

**Cause.** It was an ordinary token.

**Fix.** Its `iss` claim limits it to Git LFS, and holds the certificate's addresses. They are compared with the connection's peer.

**Wrong guess.** That no more is needed: behind an HTTP proxy that refused valid clients. [`--trusted-proxy`](source-address-ignored-behind-haproxy.md) admits them.

**Test.** `TestLFSTokenAllowsNoMoreThanItsCertificate`. `TestRevocationReachesEveryTransportWithinTenSeconds` used the token for `ls-remote`; it now
sends it to the batch endpoint too.
