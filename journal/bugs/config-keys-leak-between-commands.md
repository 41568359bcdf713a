# Keys for `token create` changed other commands

**Found by.** The third operator tester (a model).

**How it showed.** With `ref = ["agent/*"]` and `subject = "ci"` in the config file, `log` printed nothing and exited with 0. `token revoke TOKEN` and
`repo restore` failed.

**Cause.** A key sets every flag of its name, and those two names mean something else in the other commands.

**Fix.** A list sets only the repeatable flag of its name, if there is one. A token on the command line overrides a configured `subject`,
`revocation-ttl` and `replace`. Any other configured `ref` or `subject` still applies, as the manual promises, and the command names it on standard error.

**Test.** `TestListInTheConfigFileSetsOnlyARepeatableFlag`, `TestTokenArgumentOverridesAConfiguredSubject` and `TestSelectorFromAVariableIsAppliedAndReported`.
