# nginx sent a deletion again, which deleted the next repository of the name

**Found by** an independent model test of clients and proxies.

**Symptom.** An instance applied `DELETE R` and was paused. Another client pushed a new repository to the free name. After its read timeout, nginx sent the deletion to a second instance, which deleted that repository too.

**Cause.** The settings that the manual links kept nginx's default `proxy_next_upstream error timeout`, which repeats DELETE and PUT. The tests had only one instance behind nginx. Traefik's settings have no retry middleware.

**Fix.** DELETE and PUT go to a location with `proxy_next_upstream off`. The first version turned it off for every method, so that a read or push would have failed at each stopped instance: nginx has no active health check.

**Test.** `TestNginxRepeatsOnlyReadsOnAnotherInstance`. With the former settings, two instances got each DELETE and PUT.

**Cost.** A DELETE or PUT that nginx sends to a stopped instance gets 502 instead of another attempt.
