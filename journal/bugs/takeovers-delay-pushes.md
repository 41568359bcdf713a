# Pushes committed 20 s apart while listings of uploads timed out

**Found by** a chaos run on an overloaded MinIO, and reproduced by an independent model test. With every other request healthy, the last of 16 pushes on 16 instances took 2 minutes or more.

**Cause.** A takeover decides only its writer's uploads, and triples the followers' timeout, up to 20 s, so that its listing can finish. Each follower started that timeout again with each slot.
The winner's own later pushes waited for the listing too.

**Fix.** A follower ignores the extension once its upload has waited 5 s in which takeovers led to no batch. A combiner whose own upload has waited that long for a listing writes a takeover.
Both count only time that a probe confirms. The instances then win one slot each, about every 4 round trips.

**Wrong guess.** The first version did not wake a combiner that waited only for its listing, so it sent no probe and never saw the deadline pass.

**Cost.** While listings take over 5 s, each waiting instance tries every slot. The limits of the modelled overloads are unchanged.

**Test.** `TestPushesCommitWithinSecondsWhileListingsOfUploadsFail`, and the scenario `futile_takeovers.txt`.
