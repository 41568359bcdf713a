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

// Such bytes are intact, so no reader may delete or replace them as damaged.
func TestUnknownFieldIsRefusedAsALaterFormat(t *testing.T) {
	type fields = map[int]any
	extendedPush := fields{4: fields{2: []RefUpdate{}, 99: true}}
	for name, operation := range map[string]fields{"kind": {99: fields{}}, "field of a kind": extendedPush} {
		_, err := DecodeManifest(encodeFrame(manifestMagic, []any{[12]byte{}, operation}))
		requireLaterFormat(t, err, name)

		inline := fieldWriter{data: []byte{FormatVersion, formCBOR}}
		inline.writeBytes(encodeValue(operation))
		_, err = DecodeInlineManifest(sealFrame(append(inline.data, 0, 0, 0, 0)))
		requireLaterFormat(t, err, name)

		decisions := fieldWriter{data: []byte{2}}
		for range 2 {
			decisions.writeInteger(formCBOR)
			decisions.writeBytes(encodeValue([]any{UploadID{}, 1, operation, Verdict{}}))
		}
		_, err = DecodeRecord(encodeFrame(recordMagic, fields{1: 1, 3: decisions.data}), 1)
		requireLaterFormat(t, err, name)
	}
	_, err := DecodeRecord(encodeFrame(recordMagic, fields{1: 1, 99: true}), 1)
	requireLaterFormat(t, err, "slot")
	_, err = DecodeFullCheckpoint(encodeFrame(checkpointMagic, fields{1: fields{99: true}}))
	requireLaterFormat(t, err, "checkpoint")
}

func TestUnknownFormFlagOrCodeIsRefusedAsALaterFormat(t *testing.T) {
	operation := newPush(newUpdate("main", 0, 1))
	operation.Pack = &Pack{Key: "pack"}
	for name, extendDecisions := range map[string]func([]byte) []byte{
		"form":         func(decisions []byte) []byte { return slices.Replace(decisions, 1, 2, formRefLookups+1) },
		"request flag": func(decisions []byte) []byte { return binary.AppendUvarint(decisions[:len(decisions)-1], flagLimit) },
	} {
		decisions, err := DecisionList{{Operation: &operation}}.MarshalBinary()
		require.NoError(t, err)
		decisions = extendDecisions(decisions)
		_, err = DecodeRecord(encodeFrame(recordMagic, map[int]any{1: 1, 3: decisions}), 1)
		requireLaterFormat(t, err, name)
	}
	inline := EncodeInlineManifest(&operation, true)
	inline = append(binary.AppendUvarint(inline[:len(inline)-crc32.Size-1], flagLimit), make([]byte, crc32.Size)...)
	_, err := DecodeInlineManifest(sealFrame(inline))
	requireLaterFormat(t, err, "request flag in a key")

	unknown := Verdict{Code: verdictCodeCount}
	for name, decision := range map[string]Decision{
		"verdict": {Operation: &operation, Verdict: unknown},
		"refusal": {Operation: &Operation{Refusal: &Refusal{Verdict: unknown}}},
	} {
		_, err = DecodeRecord((&SlotRecord{Slot: 1, Decisions: DecisionList{decision}}).Encode(), 1)
		requireLaterFormat(t, err, name)
	}
	_, err = DecodeFullCheckpoint((&Checkpoint{Metadata: Metadata{Status: Redirected + 1}}).Encode())
	requireLaterFormat(t, err, "status")
}

func requireLaterFormat(t *testing.T, err error, name string) {
	t.Helper()
	require.ErrorIs(t, err, ErrUnknownVersion, name)
	require.NotErrorIs(t, err, ErrDamaged, name)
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
