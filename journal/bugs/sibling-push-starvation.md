# A busy repository starved large pushes to its namespace

- **Found by** the stress tester (a model).
- **Symptom.** A push of 33 MiB got no memory for as long as another repository of its namespace had queued reads. Fetches behind it got 503.
- **Cause.** Capacity accumulated only for a lease that was within its namespace's share, so the sibling took every released amount again.
  Several small namespaces together, and `TryResize`, could overtake without bound too.
- **Fix.** One blocked lease per priority has a *claim*, which goes round the namespaces. Others are granted as if it held its amount.
  Namespaces that hold little may use the claimed capacity, but together only so much that the lease fits when the other holders end.
  `TryResize` follows the same rule. A `Meter` does not: it cannot wait, and a waiting repack must not make a push fail.
- **Test.** `TestNoLeaseStarvesUnderContinuousLoad` (random closed-loop loads), `TestBusySiblingDoesNotStarveLargeLease`, `TestResizeDoesNotTakeCapacityOfWaiter`.
- **What failed.** At first only blocked leases could get the claim. The property test found a small lease that fitted whenever a claim was assigned,
  and was then held back by each claim in turn. All first waiters now take part.
- **Cost.** A busy tenant runs fewer requests while capacity accumulates.
