# The encoding of a slot's decisions

## Problem

Under sustained load all 200 instances read and decode every decision, so one byte in a slot costs 200 bytes of reads, and one
microsecond costs 0.2 ms per push. In a profile of `sustained`, slots were 130 of the 240 KB read per push, and decoding them was
8.9% of the instances' CPU time. On separate machines those bytes load the store's link.

A push took 475 bytes of CBOR. 250 of them were its key as text, once in the push and once in the merge that replaces it.

## Roofline

What cannot be derived: two object IDs (40 bytes), the upload's hash (32), the ref name (about 28) and the pack's summary with its
filter (about 114), or 214 bytes. Decoding needs one allocation for each thing that the state keeps: pack, key, summary and ref name.

## Design

An accepted push with a pack and without options has a fixed layout, and every other decision stays CBOR inside the same byte string.
A key stores its hash in binary and omits the prefix that it shares with the previous key. The encoder uses the fixed layout only if
all omitted fields are zero. A test sets every field of a decision by reflection and decodes it again, so a new field cannot be lost.
The CBOR library still decodes an array into the same type, so older slots stay readable without any code.

## Measurements

`go test ./internal/repository/repostate -bench Busy -cpu 1`, one slot of 200 pushes and a merge, three alternating runs on a shared machine.

| | Before | After |
|---|---|---|
| Bytes per push | 475 | 287 |
| Decoding, µs per slot | 633, 458, 606 | 307, 372, 325 |
| Reusing the key buffer: decoding | 223, 281, 272 | 201, 307, 216 (within the range) |
| Ending a merge's scan at its last input: applying | 263, 277, 264 | 211, 252, 191 |

In `sustained`, one profile each, slot reads fell from 130 to 64 KB per push and decoding from 8.9% to 5.1%. Part of the former is fewer
repeated reads. The figure for applying included a comparison of `Base` before `Key`, which was removed again: it assumed that a key
has one base, and failed a test of the state machine.

## Wrong guess

We expected decoding to become five times faster. It halved: reflection was only half of the cost, and the rest is allocation.

## Not built

- **Inputs of a merge by sequence number** would save 35 bytes more, but collection reads their keys from the log.
- **Strings that point into the slot's bytes** save the allocations, but one idle ref would keep a whole slot in memory.
- **A compressor over the CBOR** leaves the decoding time, and adds its own.
