# A comma in a ref pattern granted another ref

**Found by.** An independent model test of access control.

**How it showed.** `token create --ref 'refs/heads/agent/fix,main'` gave write access to `main`, and `--deny-path 'Terms, signed.md'` did not deny that file.
`--repository 'acme/app,*'` had the same fault.

**Cause.** Every value was split at commas, which the manual shows only for variables.

**Fix.** Only a variable or an SSH attribute is split, and `\,` is a comma in a name there. A flag or a key is one pattern.
Taking `--deny-path '*.pem,.env'` literally would have widened the tokens of those who relied on the splitting, so an unescaped comma in that flag is an error.

**Cost.** A list in one flag must become repeated flags.

**Test.** `TestCommaSeparatesPatternsOnlyInAVariable`, and `TestInputThatWouldWidenATokenIsRefused`, which also tries an empty flag, variable and key for each restriction.
