package repostate

import (
	"bytes"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
)

// The forms of a stored decision.
const (
	formCBOR = iota
	// formVersion1Push is formPush without the fields that writeRequest adds. It is only read.
	formVersion1Push
	// formPush is an accepted push with a pack and without options.
	formPush
)

// DecisionList is the decisions of one slot. Every instance decodes every push of
// a busy repository, so the usual push has a fixed layout, which is smaller than
// CBOR and needs no reflection. See journal/record-encoding.md.
type DecisionList []Decision

// MarshalBinary implements encoding.BinaryMarshaler.
func (l DecisionList) MarshalBinary() ([]byte, error) {
	var writer fieldWriter
	writer.writeInteger(uint64(len(l)))
	for index := range l {
		if decision := &l[index]; decision.fitsPushForm() {
			writer.writeInteger(formPush)
			writer.writePush(decision)
			writer.writeRequest(decision.Operation)
			continue
		}
		encoded, err := encoder.Marshal(&l[index])
		if err != nil {
			return nil, err
		}
		writer.writeInteger(formCBOR)
		writer.writeBytes(encoded)
	}
	return writer.data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *DecisionList) UnmarshalBinary(data []byte) error {
	reader := fieldReader{data: data}
	decisions := make(DecisionList, reader.readInteger(uint64(len(data)/len(UploadID{}))))
	for index := range decisions {
		switch decision := &decisions[index]; reader.readInteger(formPush) {
		case formPush:
			reader.readPush(decision)
			reader.readRequest(decision.Operation)
		case formVersion1Push:
			reader.readPush(decision)
		default:
			reader.setError(decoder.Unmarshal(reader.readBytes(), decision))
		}
	}
	if *l = decisions; len(reader.data) > 0 {
		return errMalformedField
	}
	return reader.err
}

// fitsPushForm reports whether the fields that formPush omits are all zero.
func (d *Decision) fitsPushForm() bool {
	operation := d.Operation
	if operation == nil || operation.Push == nil || operation.Pack == nil {
		return false
	}
	pack := operation.Pack
	return d.Verdict == Verdict{} && len(operation.Push.Options) == 0 &&
		*operation == Operation{
			Actor: operation.Actor, ValidatedAt: operation.ValidatedAt, Pack: pack, Push: operation.Push,
			ObservedAt: operation.ObservedAt, IsRefLimited: operation.IsRefLimited,
		} &&
		!pack.Condemned && pack.AddedAt == 0 && pack.Slot == 0 && pack.RestoredAt == 0
}

func (w *fieldWriter) writePush(decision *Decision) {
	operation := decision.Operation
	w.writeBytes(decision.ID[:])
	w.writeInteger(decision.Expiry)
	w.writeBytes([]byte(operation.Actor))
	w.writeInteger(operation.ValidatedAt)
	w.writePack(operation.Pack)
	w.writeInteger(uint64(operation.Push.Format))
	w.writeInteger(uint64(len(operation.Push.Updates)))
	for index := range operation.Push.Updates {
		w.writeUpdate(&operation.Push.Updates[index])
	}
}

func (r *fieldReader) readPush(decision *Decision) {
	if copy(decision.ID[:], r.readBytes()) != len(decision.ID) {
		r.setError(errMalformedField)
	}
	decision.Expiry = r.readInteger(math.MaxUint64)
	decision.Operation = &Operation{Actor: string(r.readBytes()), ValidatedAt: r.readInteger(math.MaxUint64), Pack: r.readPack()}
	push := &Push{Format: object.Format(r.readInteger(math.MaxUint8))}
	push.Updates = make([]RefUpdate, r.readInteger(uint64(len(r.data))))
	for index := range push.Updates {
		r.readUpdate(&push.Updates[index])
	}
	decision.Operation.Push = push
}

// The bits that tell which fields of a request follow.
const (
	flagRefLimited = 1 << iota
	flagObservedAt
	flagLimit
)

func (w *fieldWriter) writeRequest(operation *Operation) {
	var flags uint64
	var fields fieldWriter
	if operation.IsRefLimited {
		flags |= flagRefLimited
	}
	if operation.ObservedAt != nil {
		flags |= flagObservedAt
		fields.writeInteger(*operation.ObservedAt)
	}
	w.writeInteger(flags)
	w.data = append(w.data, fields.data...)
}

func (r *fieldReader) readRequest(operation *Operation) {
	flags := r.readInteger(flagLimit - 1)
	operation.IsRefLimited = flags&flagRefLimited != 0
	if flags&flagObservedAt != 0 {
		operation.ObservedAt = new(r.readInteger(math.MaxUint64))
	}
}

func (w *fieldWriter) writePack(pack *Pack) {
	w.writeKey(pack.Key)
	w.writeInteger(pack.Base)
	w.writeInteger(uint64(pack.Size))
	w.writeInteger(uint64(pack.ObjectCount))
	w.writeBytes(pack.Summary)
}

func (r *fieldReader) readPack() *Pack {
	return &Pack{
		Key:         r.readKey(),
		Base:        r.readInteger(math.MaxUint64),
		Size:        int64(r.readInteger(math.MaxUint64)),
		ObjectCount: uint32(r.readInteger(math.MaxUint32)),
		Summary:     bytes.Clone(r.readBytes()),
	}
}

func (w *fieldWriter) writeUpdate(update *RefUpdate) {
	w.writeBytes([]byte(update.Name))
	w.writeBytes(update.Old.Bytes())
	w.writeBytes(update.New.Bytes())
	w.writeBytes(update.Peeled.Bytes())
	w.writeInteger(uint64(update.Ancestry))
}

func (r *fieldReader) readUpdate(update *RefUpdate) {
	update.Name = string(r.readBytes())
	r.readID(&update.Old)
	r.readID(&update.New)
	r.readID(&update.Peeled)
	update.Ancestry = Ancestry(r.readInteger(math.MaxUint8))
}
