# HAProxy refused pushes in a rolling restart of two instances

**Found by** an independent model test of clients. Each instance was stopped as soon as the other answered `/readyz`. 112 of 4,275 pushes got HAProxy's own 503.

**Cause.** The checks of the two instances are independent, so HAProxy could see one drain up to 0.5 s before it saw the other start. No backend then had a server.

**Failed attempt.** `tcp-request inspect-delay 1s` while no instance is ready delayed nothing: the 503 came after 3 to 5 ms, for bodies of 1 kB and 900 kB.

**Fix.** While no instance is ready, requests go to the backend `listening`, which also has the draining instances. Those serve for the whole drain delay.

**Cost.** A sixth line, a file descriptor, and two more checks a second for each instance.

**Test.** `TestHAProxyUsesADrainingInstanceWhileNoOtherIsReady`.
