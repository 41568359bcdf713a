package repolog

const (
	// bytesPerEntry covers an element of a list or a map, without its strings.
	bytesPerEntry = 80
	// bytesPerRetainedPack includes its key and its summary.
	bytesPerRetainedPack = 900
)

// EstimateAuxiliarySize returns the bytes that the Log retains besides refs, live packs, Git LFS objects and recent pushes.
func (l *Log) EstimateAuxiliarySize() int64 {
	state, anchorCount := l.Reader.GetState(), l.History.CountAnchors()
	receipts := state.Receipts
	size := l.Store.Frames.GetByteCount() + len(state.Retained)*bytesPerRetainedPack + state.EstimateEvictedTombstoneSize() +
		(anchorCount+len(receipts.Pushes)+len(receipts.Others)+len(receipts.Rejections))*bytesPerEntry
	for _, tombstone := range state.Tombstones {
		size += bytesPerEntry + len(tombstone.Name) + len(tombstone.RequestIDs)
	}
	for _, pin := range state.Pins {
		size += bytesPerEntry + len(pin.Holder)
	}
	for _, pattern := range state.Protected {
		size += bytesPerEntry + len(pattern)
	}
	return int64(size)
}
