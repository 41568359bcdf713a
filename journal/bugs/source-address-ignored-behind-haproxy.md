# Behind a proxy, a Git LFS token ignored its certificate's `source-address`

- **Found by:** a tester (a model) who reviewed [the earlier fix](ssh-lfs-token-source-address.md).
- **Symptom:** Behind the shipped HAProxy file, the token uploaded and downloaded from any address.
- **Cause:** The server inferred a proxy from `--public-url`. It then checked nothing without `X-Forwarded-For`, and accepted any entry of it, also the client's own.
- **Fix:** Only a peer in `--trusted-proxy` can supply an address, and the header is read from its end. Another peer's entry can only deny access.
  The HAProxy file appends the header, and each refusal names the remedy.
- **Wrong guess:** That no setting is needed. A TCP proxy forwards the client's header in the same bytes in which an HTTP proxy states its own, even from a loopback address.
- **Test:** `TestOnlyATrustedProxySuppliesTheSourceAddress`, `TestSourceAddressOfAnLFSTokenNeedNotIncludeTheProxy`.
- **Cost:** Behind a proxy, such certificates need the flag for Git LFS. An unlisted proxy that is within `source-address` and sends no header still counts as the client.
