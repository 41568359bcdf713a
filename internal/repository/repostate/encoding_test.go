package repostate

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// newSamples returns a record of slot 1, the checkpoint after it, and a manifest.
func newSamples(t require.TestingT) (record, checkpoint, manifest []byte) {
	machine, operation := newMachine(t), newPush(newUpdate("caf\xe9", 0, 1), newUpdate("main", 0, 2))
	operation.Pack = &Pack{Key: "pack", Size: 100, Summary: []byte{1, 2}}
	record = machine.commit(Proposal{UploadWindow: newWindow(machine.state, 0), Operation: &operation}).Encode()
	return record, machine.state.NewCheckpoint(0).Encode(), (&Manifest{Operation: &operation}).Encode()
}

// sealFrame replaces the checksum of frame, so that a mutation reaches the parser.
func sealFrame(frame []byte) []byte {
	content := slices.Clone(frame[:max(0, len(frame)-crc32.Size)])
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content, checksumTable))
}

func TestAnyChangedByteIsDetected(t *testing.T) {
	record, checkpoint, manifest := newSamples(t)
	rapid.Check(t, func(t *rapid.T) {
		damage := func(frame []byte) []byte {
			frame = slices.Clone(frame)
			frame[rapid.IntRange(0, len(frame)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "bits")
			return frame[:len(frame)-rapid.IntRange(0, 1).Draw(t, "truncation")]
		}
		_, err := DecodeRecord(damage(record), 1)
		require.ErrorIs(t, err, ErrDamaged)
		_, err = DecodeCheckpoint(damage(checkpoint), 1, 0)
		require.ErrorIs(t, err, ErrDamaged)
		_, err = DecodeManifest(damage(manifest))
		require.ErrorIs(t, err, ErrDamaged)
	})
}

func TestRecordOfAnotherSlotOrVersionIsRefused(t *testing.T) {
	record, _, _ := newSamples(t)
	_, err := DecodeRecord(record, 2)
	require.ErrorIs(t, err, ErrDamaged)
	record[len(recordMagic)] = FormatVersion + 1
	_, err = DecodeRecord(sealFrame(record), 1)
	require.ErrorIs(t, err, ErrUnknownVersion)
}

func FuzzDecodeRecord(f *testing.F) {
	sample, _, _ := newSamples(f)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, frame []byte) {
		if record, err := DecodeRecord(sealFrame(frame), 1); err == nil {
			_, err = DecodeCheckpoint((&State{}).Apply(record).NewCheckpoint(0).Encode(), 1, 0)
			require.NoError(t, err)
		}
	})
}

func FuzzDecodeCheckpoint(f *testing.F) {
	_, sample, _ := newSamples(f)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, frame []byte) {
		if checkpoint, err := DecodeCheckpoint(sealFrame(frame), 1, 0); err == nil && !checkpoint.Refs.IsDetached() {
			refs := (&State{}).ApplyCheckpoint(checkpoint).MustViewRefs()
			require.Len(t, slices.Collect(refs.All()), refs.Refs.Len())
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	_, _, sample := newSamples(f)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, frame []byte) {
		if manifest, err := DecodeManifest(sealFrame(frame)); err == nil {
			newMachine(t).run(*manifest.Operation)
		}
	})
}
