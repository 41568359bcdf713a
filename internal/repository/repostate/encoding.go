package repostate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/veltrane/packlog/internal/process/frame"
)

const (
	// FormatVersion is the version of the slots, checkpoints and manifests that this release writes.
	FormatVersion = 4
	// oldestFormatVersion is the oldest version that it reads.
	oldestFormatVersion = 1
)

const (
	recordMagic     = "PLSL"
	checkpointMagic = "PLCP"
	manifestMagic   = "PLMF"
	headerSize      = len(recordMagic) + 1
)

var (
	// ErrDamaged reports stored bytes that fail their checksum or are malformed.
	ErrDamaged = frame.ErrDamaged
	// ErrUnknownVersion reports intact bytes that a newer release wrote.
	ErrUnknownVersion = frame.ErrUnknownVersion
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// The options are constants, so the constructors cannot fail. Ref names need not be UTF-8.
	encoder, _ = cbor.EncOptions{}.EncMode()
	// decoder rejects an unknown field, which could change a verdict or a state. So a field that a release has stored stays in its type.
	decoder, _ = cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode()
)

// Manifest is the part of an upload that lets any instance decide it.
type Manifest struct {
	_ struct{} `cbor:",toarray"`
	// Nonce gives equal operations different uploads.
	Nonce     [12]byte
	Operation *Operation
}

// Encode returns the stored form of the record. A record of version 3 keeps that version, and thus its hash and its rules.
func (r *SlotRecord) Encode() []byte {
	if r.EarlierVersion >= firstChainedVersion {
		return frame.Encode(recordMagic, r.EarlierVersion, encodeValue(r))
	}
	return encodeFrame(recordMagic, r)
}

// Encode returns the stored form of the checkpoint.
func (c *Checkpoint) Encode() []byte { return encodeFrame(checkpointMagic, c.withPackedPins()) }

// EncodeForBackup is Encode for a full checkpoint in a backup or in its restore. Unless the log has reached
// FormatVersion, the result has version 3, so that the release that wrote the log can still read both.
func (c *Checkpoint) EncodeForBackup() []byte {
	if !c.hasEarlierVersion {
		return c.Encode()
	}
	version3 := *c
	version3.Refs.BlockExpiries = nil // Earlier slots set no other field of version 4.
	return frame.Encode(checkpointMagic, firstChainedVersion, encodeValue(&version3))
}

// Encode returns the stored form of the manifest.
func (m *Manifest) Encode() []byte { return encodeFrame(manifestMagic, m) }

// DecodeRecord parses the stored form of the record of slot.
func DecodeRecord(data []byte, slot uint64) (*SlotRecord, error) {
	record, err := decodeFrame(recordMagic, data, func(record *SlotRecord) bool {
		return record.Slot == slot && !slices.ContainsFunc(record.Decisions, func(decision Decision) bool {
			return !decision.Operation.isWellFormed() || !decision.RefLookups.isWellFormed()
		})
	})
	if err != nil {
		return nil, err
	}
	if version := data[len(recordMagic)]; version < FormatVersion {
		record.EarlierVersion = version
	}
	if record.IsLegacy() {
		return record, nil
	}
	if reset := record.GetReset(); reset != nil {
		if err := reset.State.openRefs(); err != nil {
			return nil, err
		}
	}
	record.hash = cmp.Or(record.OriginalHash, hashSlot(data))
	return record, nil
}

// RecordPrefixSize is enough of a stored record to hold its slot and its stamp.
const RecordPrefixSize = 128

// HasStamp reports whether prefix starts the record that this release would store for slot and stamp.
func HasStamp(prefix []byte, slot uint64, stamp Stamp) bool {
	const fieldsOffset = headerSize + 1 // The field count of the CBOR map precedes them.
	expected := encodeFrame(recordMagic, struct {
		Slot  uint64 `cbor:"1,keyasint"`
		Stamp Stamp  `cbor:"2,keyasint"`
	}{slot, stamp})
	return len(prefix) > fieldsOffset && bytes.HasPrefix(prefix[fieldsOffset:], expected[fieldsOffset:len(expected)-crc32.Size])
}

// DecodeCheckpoint parses the stored form of the checkpoint of slot against baseSlot.
func DecodeCheckpoint(data []byte, slot, baseSlot uint64) (*Checkpoint, error) {
	return decodeCheckpoint(data, func(checkpoint *Checkpoint) bool {
		return checkpoint.Metadata.Slot == slot && checkpoint.BaseSlot == baseSlot
	})
}

// DecodeFullCheckpoint parses the stored form of a full checkpoint of any slot.
func DecodeFullCheckpoint(data []byte) (*Checkpoint, error) {
	return decodeCheckpoint(data, func(checkpoint *Checkpoint) bool { return checkpoint.BaseSlot == 0 })
}

func decodeCheckpoint(data []byte, isExpected func(*Checkpoint) bool) (*Checkpoint, error) {
	checkpoint, err := decodeFrame(checkpointMagic, data, func(checkpoint *Checkpoint) bool { return isExpected(checkpoint) && checkpoint.isWellFormed() })
	if err == nil {
		err = checkpoint.openRefs()
	}
	if err != nil {
		return nil, err
	}
	checkpoint.hasEarlierVersion = data[len(checkpointMagic)] < FormatVersion
	return checkpoint, nil
}

// openRefs validates and indexes the refs of a decoded checkpoint.
func (c *Checkpoint) openRefs() error {
	if len(c.Version1Refs) > 0 {
		return fmt.Errorf("%w: a checkpoint of a later version has refs of version 1", ErrDamaged)
	}
	_, headErr := parseSingleRef(c.Head)
	if err := cmp.Or(headErr, c.Refs.openBlocks(c.Metadata.Slot)); err != nil {
		return fmt.Errorf("%w refs: %w", ErrDamaged, err)
	}
	return nil
}

func (c *Checkpoint) isWellFormed() bool {
	metadata := State{Metadata: c.Metadata}
	return c.unpackPins() && !slices.ContainsFunc(metadata.RetainedCohorts, func(cohort *Cohort) bool { return !cohort.IsRetained() }) &&
		metadata.HeadHistory.isWellFormed(metadata.Format) && metadata.RoutingRuns.isWellFormed() && !slices.Contains(metadata.ListPackEntries(), nil) &&
		(c.RefFile == nil || c.BaseSlot == 0 && !c.Refs.IsDetached() && c.Metadata.CreatedSlot > 0) && c.RefFile.openTable() &&
		(c.BaseSlot == 0 || !c.Refs.IsDetached()) && c.hasValidDeletions() && !slices.Contains(c.LFSObjects, nil) &&
		areQueuesWellFormed(metadata.Queues) && !slices.Contains(c.Checks, nil) && !slices.Contains(c.RequestIndex, nil) &&
		!slices.Contains(c.RequestKeys, nil) && slices.IsSorted(c.RemovedLFSObjects)
}

// DecodeManifest parses the stored form of a manifest.
func DecodeManifest(data []byte) (*Manifest, error) {
	return decodeFrame(manifestMagic, data, func(manifest *Manifest) bool { return manifest.Operation.isWellFormed() })
}

func (o *Operation) isWellFormed() bool {
	if o == nil || o.Create != nil && (slices.Contains(o.Create.Packs, nil) || !o.Create.OlderHeads.isWellFormed(o.Create.Settings.Format)) {
		return false
	}
	if o.Create != nil && (!areQueuesWellFormed(o.Create.Queues) || !o.Create.RefFile.openTable() || slices.Contains(o.Create.InheritedCache, nil)) {
		return false
	}
	if !o.SealRetained.isWellFormed() {
		return false
	}
	if o.Reset != nil && (o.Reset.State == nil || o.Reset.State.BaseSlot != 0 || !o.Reset.State.isWellFormed()) {
		return false
	}
	change, _ := o.getChange()
	return change != nil && o.hasWellFormedCohorts() && (o.ReplaceRuns == nil || o.ReplaceRuns.isWellFormed())
}

func encodeValue(value any) []byte {
	body, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err)) // Only a type that CBOR cannot represent fails.
	}
	return body
}

// encodeFrame returns magic, FormatVersion, value as CBOR, and the CRC-32C of those.
func encodeFrame(magic string, value any) []byte {
	return frame.Encode(magic, FormatVersion, encodeValue(value))
}

// isOfLaterFormat reports whether err, from a decoder of bytes with a valid checksum, names something that a later release has added.
func isOfLaterFormat(err error) bool {
	_, isUnknownField := errors.AsType[*cbor.UnknownFieldError](err)
	return isUnknownField || errors.Is(err, errUnknownValue) || errors.Is(err, ErrUnknownVersion)
}

func decodeFrame[T any](magic string, data []byte, isValid func(*T) bool) (*T, error) {
	version, body, err := frame.Decode(magic, oldestFormatVersion, FormatVersion, data)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := decoder.Unmarshal(body, value); isOfLaterFormat(err) {
		return nil, fmt.Errorf("%w: a later release has extended version %d: %w", ErrUnknownVersion, version, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if !isValid(value) {
		return nil, fmt.Errorf("%w: content is incomplete or belongs to another key", ErrDamaged)
	}
	if legacy, hasConversion := any(value).(legacyContent); hasConversion && version < firstChainedVersion {
		legacy.upgradeFromVersion(version)
	}
	return value, nil
}
