# HAProxy's watchdog checked only 100 paused instances at a time

**Found by** a model that read [the watchdog](haproxy-fetch-waits-for-paused-instance.md). Of 150 silent mock instances, only 100 had a check.

**Cause.** The check of a silent instance holds a connection of `watchdog` for 15 s, and that proxy had `maxconn 100`. The transfers of further instances ended 15 s later for each hundred.

**Fix.** It has no limit of its own. Each instance has one check at a time.

**Cost.** None, unless the balancer is at its global limit: the checks then take connections from clients.

**Test.** `TestHAProxyChecksEveryInstanceWhileManyArePaused`.
