package repository

const (
	minReadMemory = 1 << 20
	// MaxReadMemory covers the blocks that one reader pins, most of which the cache holds too, and the objects that it inflates.
	MaxReadMemory = 48 << 20
	// readMemoryPerByte applies to a repository that a reader can hold whole.
	readMemoryPerByte = 2
)

// EstimateReadMemory returns what a request should reserve to read the repository's objects. It sends no request.
func (r *Repository) EstimateReadMemory() int64 {
	state := r.Log.NewCursor().State
	if state.Slot == 0 {
		return MaxReadMemory
	}
	estimate := int64(minReadMemory)
	for index := 0; index < len(state.Packs) && estimate < MaxReadMemory; index++ {
		estimate += readMemoryPerByte * state.Packs[index].Size
	}
	return min(estimate, MaxReadMemory)
}
