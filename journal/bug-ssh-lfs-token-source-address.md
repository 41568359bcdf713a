# The token for Git LFS allowed more than its SSH certificate

**Found by.** The push tester (a model).

**How it showed.** The token of a certificate with `source-address` updated refs over HTTP from another address.

**Cause.** It was an ordinary token.

**Fix.** Its `iss` claim limits it to Git LFS, and holds the certificate's addresses. They are compared with the connection's peer.

**Wrong guess.** That no more is needed: behind an HTTP proxy that refused valid clients. If `--public-url` has another scheme or port than the listener,
they are now compared with `X-Forwarded-For`, and not at all without it. So there the proxy decides whether the address is enforced.
`TestSourceAddressOfAnLFSTokenNeedNotIncludeTheProxy` covers that, and shows that the header has no effect otherwise.

**Test.** `TestLFSTokenAllowsNoMoreThanItsCertificate`. `TestRevocationReachesEveryTransportWithinTenSeconds` used the token for `ls-remote`; it now
sends it to the batch endpoint too.
