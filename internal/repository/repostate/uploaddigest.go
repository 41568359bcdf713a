package repostate

import "crypto/subtle"

// UploadDigest is the XOR of the IDs of a set of uploads. Those of the slots around a
// gap show which uploads the lost slots accepted, in whatever order. No rule reads one.
type UploadDigest [len(UploadID{})]byte

// Xor returns the digest of the uploads that only one of the two sets has.
func (d UploadDigest) Xor(other UploadDigest) UploadDigest {
	subtle.XORBytes(d[:], d[:], other[:])
	return d
}

// IsInDigest reports whether an acceptance of the operation changes SlotRecord.AcceptedDigest. The
// excluded kinds change no ref, setting or live pack, and collection deletes some of their uploads at once.
func (o *Operation) IsInDigest() bool {
	return o.Fence == nil && o.Unpin == nil && o.ReleaseSource == nil && o.ReleaseLFSKeys == nil && o.ReserveRef == nil && o.ReplaceLayers == nil &&
		o.ReplaceRuns == nil && o.AdvanceRegrouping == nil && o.ReserveSlot == nil && o.SealRetained == nil && o.Reset == nil
}

// ComputeDigest returns the digest of the accepted decisions.
func (l DecisionList) ComputeDigest() (digest UploadDigest) {
	for index := range l {
		if decision := &l[index]; decision.Verdict.IsAccepted() && decision.Operation.IsInDigest() {
			digest = digest.Xor(UploadDigest(decision.ID))
		}
	}
	return digest
}
