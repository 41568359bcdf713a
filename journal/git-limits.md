# What a push may not store: git's own limits

## Problem

A token limited to `agent-7/*` could break every clone of the repository, with a ref component of 300 bytes, a commit that
ends after its `parent` line, or 2,100 nested directories. Validation had followed `git check-ref-format` and `git fsck`, and
neither is what a client applies. A clone runs the object parsers, a connectivity walk and the file system.

## Comparison with git's source

| Place in git | Rule | Result |
|---|---|---|
| `parse_commit_buffer` | A byte must follow the `tree` line and each `parent` line | Was missing. A test even listed such a commit as "unusual but valid". |
| `parse_tag_buffer` | At least 24 bytes besides the hexadecimal ID | Was missing. A tag of a tag with a name of one letter has 23. |
| `decode_tree_entry`, `patch_delta` | Mode, name, minimum delta size, opcode 0 | Already as strict |
| `unpack_object_header_buffer` | The size field must fit the platform's integer | Was missing. Entries are copied to clients as they arrived. Found by reading; not run on such a build. |
| `core.maxTreeDepth` | 2,048; 1,280 on Windows for ARM64; 512 if built with Visual C | Was missing. The limit is now 1,280. |
| Loose refs | A component and `.lock` fit a file name | Was missing |
| `git clone` | Creates `refs/remotes/origin/HEAD` | A branch `HEAD/x` fails the clone with git 2.39 and 2.56, and is now refused. A branch `HEAD` does not, and is accepted. |

All of these are checks of `ingest`, and none is a rule of the state machine. So `verify` decides old logs as their writers did, and a deletion skips them.

## Tree depth without a walk

A push of one tree can add a level to a stored tree, and the index does not know a tree's height.

| Option | Outcome |
|---|---|
| Walk every stored subtree that a push refers to | Each push would read the whole directory structure, one round trip a level. |
| Store each tree's height in the pack index | Exact and free to read, but old packs lack it, and every writer of packs would have to carry it. |
| One upper bound per repository, raised by each push's depth | Reaches the limit after a few hundred ordinary pushes. |
| **Induction: every stored tree is within the limit** | A stored subtree at depth d is safe if some stored tree has it at depth d or more. |

The thin bases of a push are the directories that it replaces, so they usually prove this with no read. Git sends small trees
whole; their predecessors are then read, from the packs that supplied the bases. Only a directory that really moved deeper is
walked to its leaves. The tests that pin the round trips of cold pushes did not change.

Within one pack, a list of subtrees per tree is too large: 8,000 directories in 90,000 versions would be 720 million entries.
My first idea, "a delta is at most as high as its base or its new entries", is only a bound, and has a cycle whenever a tree is a
delta against its own ancestor. The graph therefore keeps added and removed subtrees, and counts parents level by level. That is
exact, and costs one pass over the changes per level.
