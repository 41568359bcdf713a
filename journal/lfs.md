# Git LFS

## Problem

Forks must share objects without a copy, yet knowing an object's ID must give no access, and the bucket is the only state.

| Option | Verdict |
|---|---|
| One global key per ID, present means readable | Any token reads any object by its ID. |
| One prefix per repository, searched along the chain of forks | A fork would see what its source uploads later, and each lookup is a store request. |
| One prefix per repository, and an entry in the log for each object | Chosen. |

With the entries in the repository's state, a batch of 100 objects needs one sync and no other request. A fork copies the
entries and pins the prefix, exactly as it pins packs. The costs are one log operation per upload, which concurrent
uploads share slots for, and memory per object in the cached state. The options were not timed against each other.

Presigned URLs would take the transfer off the instance, but nothing would then check the content before it is stored
under its ID. So the instance spools and hashes it first.

## What went wrong

`git-lfs` uploads in the pre-push hook, before the push that would create the repository. So the first upload creates it,
and cannot know the object format. A test with a SHA-256 client showed that its push is then refused. Such a repository
has to be created explicitly first.
