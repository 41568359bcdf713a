# A reload with `-sf` crashes HAProxy 2.6.12 (open)

**Found by** an independent model test of clients. After `haproxy -f haproxy.cfg -sf PID`, all four pushes in flight failed. The manual had not said how to reload.

**Cause.** A defect of HAProxy. An abstract socket cannot be bound twice, so the new process asks the old one to pause its listeners, and that fails an assertion.

**Failed attempt.** Socket files in place of the two abstract sockets pass the reproduction, but make working deployments fail in a worse way. With `chroot`, with `user`, or once the files had been deleted, as
a cleaner of temporary files would, every advertisement got 503 while `/readyz` answered 200. With abstract sockets, `chroot` and `user` work. No directory is both writable for every user and safe from such a cleaner,
and the configuration has no variable that differs for each process.

**Change.** The manual now runs HAProxy with `-W` and reloads it with SIGUSR2, as its systemd unit does. The finder made 18 such reloads under load without a failure.

**Cost.** None.

**Test.** `TestHAProxyFinishesItsRequestsWhenANewProcessReplacesIt`, an expected failure that a later HAProxy may pass.
