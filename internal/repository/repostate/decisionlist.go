package repostate

import (
	"bytes"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
)

// The forms of a stored decision.
const (
	formCBOR = iota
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
		if reader.readInteger(formPush) == formPush {
			reader.readPush(&decisions[index])
		} else {
			reader.setError(decoder.Unmarshal(reader.readBytes(), &decisions[index]))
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
		*operation == Operation{Actor: operation.Actor, ValidatedAt: operation.ValidatedAt, Pack: pack, Push: operation.Push} &&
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
