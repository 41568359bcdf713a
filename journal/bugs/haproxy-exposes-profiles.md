# HAProxy forwarded /debug/pprof/

**Found by.** A tester (a model), by reading the file.

**Symptom.** With profiling on, anybody could read profiles through the balancer.

**Cause.** The rule for private paths listed only `/metrics` and `/storez`.

**Fix.** It also denies `/debug/pprof/` and its profiles, but not the endpoints of a repository named `debug/pprof`.

**Test.** `TestHAProxyDeniesPrivatePaths`.
