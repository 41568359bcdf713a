# The feed marked a fast-forward of a tag as forced

- **Found by:** the clients tester (a model).
- **Symptom:** A lightweight tag that moved to a child commit had `"forced": true`.
- **Cause:** Every move of a tag was logged as forced, which is how the log refuses it for a protected tag.
- **Fix:** The ancestry of an unprotected tag is searched. A fast-forward is logged as unknown, which the log does not accept for a ref that
  has become protected either. Existing slots keep their mark.
- **Wrong guess:** Searching only in a push of at most 100 updates. That dropped the mark from the rewound tags of larger pushes, which 0.2.0 set.
- **Test:** `TestFeedMarksOnlyARewoundTagAsForced`, `TestEveryTagOfALargePushIsForcedUnlessItIsAFastForward`.
- **Cost:** One walk of the pushed commits per 64 moved tags. A walk of stored commits per tag [took quadratic time](moved-tags-take-quadratic-time.md).
