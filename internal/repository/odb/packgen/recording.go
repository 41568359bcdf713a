package packgen

import (
	"context"
	"hash"
	"slices"
	"unsafe"
)

// A plan keeps the entries that it encoded if they take at most
// maxRecordedBytes and 1/recordedShare of the pack.
const (
	maxRecordedBytes = 1 << 20
	recordedShare    = 8
)

// recording lets a plan be written again without hashing, which is most of the cost of a clone.
type recording struct {
	// hashStates holds the hash at the start and after each window.
	hashStates []hash.Hash
	// entries holds the result of each encoding: a compressor need not give the same bytes twice.
	entries   []encodedEntry
	byteCount int64
}

func (p *Plan) getRecordedBytesLimit() int64 {
	if len(p.encodings) == 0 {
		return 0
	}
	return min(maxRecordedBytes, p.byteCount/recordedShare)
}

// addEntry keeps entry unless r then exceeds maxBytes.
func (r *recording) addEntry(entry encodedEntry, maxBytes int64) {
	if r.byteCount += int64(unsafe.Sizeof(entry)) + int64(len(entry.compressed)); r.byteCount <= maxBytes {
		r.entries = append(r.entries, entry)
	}
}

// writeOrReplay writes the start of a stream. The first complete Write of a
// plan is recorded, and later ones only restore the last hash that they reach.
func (w *packWriter) writeOrReplay(ctx context.Context) error {
	if known := w.plan.recording.Load(); known != nil {
		windowCount := 0
		w.stream.hash, w.queue.untaken, w.queue.unstarted, w.queue.ready = nil, nil, nil, known.entries
		err := w.writeSteps(ctx, func() { windowCount++ })
		w.stream.hash = cloneHash(known.hashStates[windowCount])
		return err
	}
	recorded := &recording{hashStates: []hash.Hash{cloneHash(w.stream.hash)}}
	w.recording = recorded
	err := w.writeSteps(ctx, func() { recorded.hashStates = append(recorded.hashStates, cloneHash(w.stream.hash)) })
	if err == nil && !w.plan.hasRecompression && len(recorded.entries) == len(w.plan.encodings) && !slices.Contains(recorded.hashStates, nil) {
		w.plan.recording.Store(recorded)
	}
	return err
}

// cloneHash returns nil if original cannot be cloned.
func cloneHash(original hash.Hash) hash.Hash {
	if cloner, isCloner := original.(hash.Cloner); isCloner {
		if clone, err := cloner.Clone(); err == nil {
			return clone
		}
	}
	return nil
}
