# Sequential pushes starved a slow instance

**Found by** the core tester (a model). With 550 ms to the store, a push waited until another instance's client had stopped.

**Cause.** A writer whose slots were over 2.5 round trips apart never listed uploads, and the slow instance lost every race.

**Fix.** A contender also lists beside every 16th slot, if the last one is under 20 s old. The reproduction's push took 9.4 s.

**Test.** `TestSequentialPushesDoNotStarveASlowInstance`.

**Cost.** One LIST per 16 slots of such a log, in parallel with the write.
