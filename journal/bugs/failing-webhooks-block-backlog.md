# A few failing webhook messages blocked a backlog

- **Found by:** an independent model test of the assumptions about other programs.
- **Symptom:** One message that timed out limited each sweep to 7 others, of any repository. Eight refused messages blocked all earlier ones of their
  repository.
- **Cause:** Any timeout began a backoff of 30 s, and a batch without a success ended the call.
- **Fix:** The backoff needs timeouts of 64 different messages without a success. A refusal never ends the call. After a batch that failed as for an unavailable
  receiver, 8 random earlier messages are tried, and one success continues it.
- **Test:** `TestFailingMessagesBlockNoEarlierOne`, `TestMessageThatTimesOutBlocksNoOtherRepository`, `TestUnavailableReceiverGetsFewRequestsPerSweep`.
- **Cost:** A receiver that answers everything with 404 or 500 gets the whole backlog in each sweep. A message among many that get 503 or time out may need
  several sweeps.
