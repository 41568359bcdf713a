package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// minBundleSize is the size from which the tail leaves the manifest, which each change of the repository rewrites.
	minBundleSize = 64 << 10
	// maxBundleSize bounds the slots that a repository in progress holds in memory.
	maxBundleSize   = 1 << 20
	bundleReadAhead = 4
)

// Log holds the slots of a repository byte for byte, from slot 1: first those of Bundles, then those of Tail.
type Log struct {
	Bundles []Bundle `cbor:"1,keyasint,omitempty"`
	Tail    [][]byte `cbor:"2,keyasint,omitempty"`
	// TailSize is the total length of Tail.
	TailSize int64 `cbor:"3,keyasint,omitempty"`
	// LastSlotHash is the SHA-256 of the last slot.
	LastSlotHash [sha256.Size]byte `cbor:"4,keyasint"`
	// Checkpoint, unless zero, is the state after the first CheckpointBundleCount bundles.
	Checkpoint            BlobRef `cbor:"5,keyasint,omitzero"`
	CheckpointBundleCount int     `cbor:"6,keyasint,omitempty"`
	// UnerasedSlot, unless 0, is the last slot that a running erasure had not yet replaced when it was copied.
	UnerasedSlot uint64 `cbor:"7,keyasint,omitempty"`
}

// Bundle is a blob of consecutive slots.
type Bundle struct {
	_    struct{} `cbor:",toarray"`
	Blob BlobRef
	// SlotsSize is the total length of the slots.
	SlotsSize int64
}

// AppendSlot adds the next slot.
func (l *Log) AppendSlot(ctx context.Context, writer Writer, data []byte) error {
	l.Tail, l.TailSize, l.LastSlotHash = append(l.Tail, data), l.TailSize+int64(len(data)), sha256.Sum256(data)
	if l.TailSize < maxBundleSize {
		return nil
	}
	return l.writeBundle(ctx, writer)
}

func (l *Log) writeBundle(ctx context.Context, writer Writer) error {
	ref, err := writer.WriteBlob(ctx, encodeFrame(bundleMagic, l.Tail))
	l.Bundles, l.Tail, l.TailSize = append(l.Bundles, Bundle{Blob: ref, SlotsSize: l.TailSize}), nil, 0
	return err
}

// Compact follows the last AppendSlot, which led to state. It renews the checkpoint only once the later
// slots are as large, so checkpoints at most double the bytes that a repository with many refs writes.
func (l *Log) Compact(ctx context.Context, writer Writer, state *repostate.State) (err error) {
	replayedSize := l.TailSize
	for _, bundle := range l.Bundles[l.CheckpointBundleCount:] {
		replayedSize += bundle.SlotsSize
	}
	needsCheckpoint := replayedSize >= max(l.Checkpoint.Size, minBundleSize)
	if l.TailSize >= minBundleSize || needsCheckpoint && l.TailSize > 0 {
		err = l.writeBundle(ctx, writer)
	}
	if err == nil && needsCheckpoint {
		l.CheckpointBundleCount = len(l.Bundles)
		l.Checkpoint, err = writer.WriteBlob(ctx, state.NewCheckpoint(0).EncodeForBackup())
	}
	return err
}

// ReadSlots yields every slot, oldest first. An error ends the sequence.
func (l *Log) ReadSlots(ctx context.Context, directory Directory) iter.Seq2[[]byte, error] {
	return l.readSlotsOfBundles(ctx, directory, l.Bundles)
}

// readSlotsOfBundles yields the slots of bundles, which end l.Bundles, and then those of the tail.
func (l *Log) readSlotsOfBundles(ctx context.Context, directory Directory, bundles []Bundle) iter.Seq2[[]byte, error] {
	readBundle := func(ctx context.Context, index int) ([]byte, error) {
		return directory.ReadBlob(ctx, bundles[index].Blob)
	}
	return func(yield func([]byte, error) bool) {
		yieldSlots := func(slots [][]byte) bool {
			for _, data := range slots {
				if !yield(data, nil) {
					return false
				}
			}
			return true
		}
		for data, err := range transfer.ReadInOrder(ctx, len(bundles), bundleReadAhead, readBundle) {
			var slots [][]byte
			if err == nil {
				err = decodeFrame("a bundle under "+directory.prefix, bundleMagic, data, &slots)
			}
			if err != nil {
				yield(nil, err)
			}
			if err != nil || !yieldSlots(slots) {
				return
			}
		}
		yieldSlots(l.Tail)
	}
}

// ReadBundle returns the slots of bundle.
func (d Directory) ReadBundle(ctx context.Context, bundle Bundle) (slots [][]byte, err error) {
	err = d.readValue(ctx, bundle.Blob, bundleMagic, &slots)
	return slots, err
}

// LoadState returns the state after the last slot, with all its refs loaded.
func (m *Manifest) LoadState(ctx context.Context, directory Directory) (*repostate.State, error) {
	l, state := &m.Log, new(repostate.State)
	if !l.Checkpoint.IsZero() {
		data, err := directory.ReadBlob(ctx, l.Checkpoint)
		if err != nil {
			return nil, err
		}
		checkpoint, err := repostate.DecodeFullCheckpoint(data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", directory.GetKey(l.Checkpoint), err)
		}
		state = state.ApplyCheckpoint(checkpoint)
	}
	return ReplaySlots(state, l.readSlotsOfBundles(ctx, directory, l.Bundles[l.CheckpointBundleCount:]), m.NewRefFileReader(ctx, directory))
}

// NewRefFileReader returns the reader of the ref files among m.Files. Those of expired repositories are absent.
func (m *Manifest) NewRefFileReader(ctx context.Context, directory Directory) repostate.RefFileReader {
	return func(key string) ([]byte, error) {
		for _, file := range m.Files {
			if file.Key == key && !file.Blob.IsZero() {
				return directory.ReadBlob(ctx, file.Blob)
			}
		}
		return nil, nil
	}
}

// LoadRepository returns the manifest of entry, and the state after its last slot.
func (d Directory) LoadRepository(ctx context.Context, entry Entry) (*Manifest, *repostate.State, error) {
	manifest, err := d.ReadManifest(ctx, entry)
	if err != nil {
		return nil, nil, err
	}
	state, err := manifest.LoadState(ctx, d)
	return manifest, state, err
}
