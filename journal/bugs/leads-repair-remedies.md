# Leads on the remedies of `repair`

| Lead | Result on real processes |
|---|---|
| The remedy for a truncated newest slot drops its push | No bug. Only an earlier manual said to delete the slot. `repair` rebuilds it, and the push outlives three hours of sweeps. |
| `log` cannot print the slots that `repair` says to discard | `repair` prints them itself. After the printed steps `verify` passes and the push can be repeated. It [omitted the lost slot's push](repair-remedy-omits-lost-push.md). |
