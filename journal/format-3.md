# Format version 3

## Problem

Version 2 was frozen, so later fixes stored facts in fields that meant something else, or inferred them: a history was a CRC of a time and a
writer ID, a merge's reservation was a request ID, and a kind of pin was a bit of a slot number. Version 3 has one typed field for each.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The hash of an old slot | Its version 2 digest, padded | The SHA-256 of its bytes. Old checkpoints lack it, so a state would depend on how it was loaded. |
| New facts for refs and packs of old slots | None | Deriving them in a replay, for the same reason |
| The position in an upload's key | 17 to 22 bytes after the compact form of a push | CBOR, to which the anchor had forced every manifest |
| Where a tip's objects are | The push's sequence number, and a range in each merged pack | A pack's key in each ref, which every compaction would have to rewrite |
| Actors and times in a block | An offset of an earlier equal value: 2 to 4 bytes for each further ref of one push | A table per block. Blocks of version 2 would then need a second parser. |
| The slot of a ref's last rewind | Not recorded | Old refs cannot have it, so the scan that it would replace must stay |
| Checkpoints of an old slot | Version 3 | Version 2, which keeps old programs reading longer but needs a second encoder |
| Old frames | One file, `repostate/legacy.go` | A package: it needs the state's unexported methods, and the decoder needs it |

`verify` still decides slots of version 2 again, because the current rules are theirs. Version 1 keeps only the effect of its push.
