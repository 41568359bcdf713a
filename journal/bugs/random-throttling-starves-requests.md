# Random throttling beside event streams delayed requests for minutes (partly open)

**Found by** an independent model test of store faults. The store throttled a quarter of the reads at random. Beside 20 event streams, 139-163 of 520 ref listings waited over 60 s.

**Cause.** The admission rate has its equilibrium at that share, and so stays where the onset left it. The [detector of futile limits](../store-overload.md#throttling-that-ignores-the-load) waits for the answered reads to fall,
and the streams' polls keep them constant.

**Partial fix.** A limit is also futile if an instance has over 80 answered reads for each admission, twice those of a push. With 20 pollers in the model, the longest wait fell from 143 s to 26 s.

**What remains.** The reproduction has 52 to 70 reads per admission, and still fails: 137 of 520 requests waited over 60 s. A lower threshold would be within the noise of a large fleet under a real overload.

**Failed attempt.** Admitting all new requests after 30 s of deferrals, and twice as late after each proof of an overload, bounded the wait at 53 s. But in one of three runs each, a real overload lost a fifth of its minimum goodput
(15.6 pushes a second, limit 20), and a large fleet's p90 after it was 5.1 s (limit 2). From the throttled share alone, an instance cannot tell the two cases apart without overloading the store.

**Test.** `TestRandomThrottlingBesideManyEventStreamsDelaysNoRequestForAMinute`. `TestRandomThrottlingBesideFewEventStreamsDelaysNoRequestForAMinute` is an expected failure, and so is
`TestOverloadOfAVeryLargeFleetKeepsGoodput`, for the opposite mistake: a real overload that looks futile.
