# What a late merge depends on

## Problem

A merge that waited at a paused instance must not bring back what was rolled back meanwhile. The server compared discarded commits with the sources
by trial merges, paths and messages. That missed [a renamed file](bugs/paused-merge-undoes-rollback-of-renamed-file.md) and the revert of a squash,
and it refused a merge after 17 fast-forwards.

## Decision

Each outcome in the log records the commits and refs of its sources. A late merge fails if a slot that does not provably precede it rewound its branch,
deleted the repository, or merged one of its source commits or refs. A queued request whose source commit another request has merged meanwhile
gets `up_to_date`, for a squash as for a merge.

## Cost

A late merge is now refused after any rewind of its branch. The comparison allowed 3 of the 15 rewinds in the tests, which removed unrelated commits.
It could not tell those from a rewritten source, and the client can retry the refusal.
