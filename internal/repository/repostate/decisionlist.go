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
	// formInlinePush replaces formPush if the key of the pack holds the operation.
	formInlinePush
	// formRefLookups is the CBOR of Decision.RefLookups, and then the rest of the decision in another form.
	formRefLookups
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
		if lookups := l[index].RefLookups; lookups != nil {
			writer.writeInteger(formRefLookups)
			writer.writeBytes(encodeValue(lookups))
		}
		if decision := &l[index]; decision.Verdict == (Verdict{}) && decision.Operation.fitsPushForm() {
			writer.writeAcceptedPush(decision)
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
		decision, form := &decisions[index], reader.readEnumeration(formRefLookups)
		if form == formRefLookups {
			reader.setError(decoder.Unmarshal(reader.readBytes(), &decision.RefLookups))
			form = reader.readEnumeration(formInlinePush)
		}
		switch form {
		case formInlinePush:
			reader.readInlinePush(decision)
		case formPush:
			reader.readPush(decision)
			reader.readRequest(decision.Operation)
		case formVersion1Push:
			reader.readPush(decision)
		default:
			reader.setError(decoder.Unmarshal(reader.readBytes(), decision))
		}
	}
	if *l = decisions; reader.err == nil && len(reader.data) > 0 {
		return errMalformedField
	}
	return reader.err
}

// fitsPushForm reports whether the fields that formPush omits are all zero.
func (o *Operation) fitsPushForm() bool {
	if o == nil || o.Push == nil || o.Pack == nil {
		return false
	}
	pack := o.Pack
	return len(o.Push.Options)+len(o.Push.RetainedIDs) == 0 && o.Push.Configure == nil && !o.Push.DependsOnSettings && !o.Push.ChecksPeeledTags &&
		*o == Operation{
			Actor: o.Actor, ValidatedAt: o.ValidatedAt, Pack: pack, Push: o.Push,
			ObservedAt: o.ObservedAt, IsRefLimited: o.IsRefLimited, RequestID: o.RequestID, IsFromSlowInstance: o.IsFromSlowInstance,
		} &&
		!pack.Condemned && !pack.IsPromoted && pack.AddedAt == 0 && pack.Slot == 0 && pack.RestoredAt == 0 &&
		pack.FirstSlot == 0 && pack.Contents == SequenceRange{} && pack.Sections == nil && pack.Route == Route{} && pack.Cohort == nil &&
		pack.UnsealedSlot == 0 && pack.RemovedAt == 0
}

func (w *fieldWriter) writeAcceptedPush(decision *Decision) {
	operation := decision.Operation
	if operation.isInPackKey() {
		w.writeInteger(formInlinePush)
		w.writeInlinePush(decision)
		return
	}
	w.writeInteger(formPush)
	w.writeUpload(decision)
	w.writeBytes([]byte(operation.Actor))
	w.writeInteger(operation.ValidatedAt)
	w.writePack(operation.Pack)
	w.writeUpdates(operation.Push)
	w.writeRequest(operation)
}

func (r *fieldReader) readPush(decision *Decision) {
	r.readUpload(decision)
	decision.Operation = &Operation{Actor: string(r.readBytes()), ValidatedAt: r.readInteger(math.MaxUint64), Pack: r.readPack(), Push: r.readUpdates()}
}

func (w *fieldWriter) writeUpload(decision *Decision) {
	w.writeBytes(decision.ID[:])
	w.writeInteger(decision.Expiry)
}

func (r *fieldReader) readUpload(decision *Decision) {
	if copy(decision.ID[:], r.readBytes()) != len(decision.ID) {
		r.setError(errMalformedField)
	}
	decision.Expiry = r.readInteger(math.MaxUint64)
}

func (w *fieldWriter) writeUpdates(push *Push) {
	w.writeInteger(uint64(push.Format))
	w.writeInteger(uint64(len(push.Updates)))
	for index := range push.Updates {
		w.writeUpdate(&push.Updates[index])
	}
}

func (r *fieldReader) readUpdates() *Push {
	push := &Push{Format: object.Format(r.readInteger(math.MaxUint8))}
	push.Updates = make([]RefUpdate, r.readInteger(uint64(len(r.data))))
	for index := range push.Updates {
		r.readUpdate(&push.Updates[index])
	}
	return push
}

// The bits that tell which fields of a request follow.
const (
	flagRefLimited = 1 << iota
	flagObservedAt
	flagRequestID
	flagRefQuota
	flagTrustedBranches
	flagKeptHead
	flagSlowInstance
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
	if operation.RequestID != 0 {
		flags |= flagRequestID
		fields.writeInteger(uint64(operation.RequestID))
	}
	if quota := operation.Push.RefQuota; quota != nil {
		flags |= flagRefQuota
		fields.writeBytes(encodeValue(quota))
	}
	if trusted := operation.Push.TrustedBranches; trusted != nil {
		flags |= flagTrustedBranches
		fields.writeBytes(encodeValue(trusted))
	}
	if keptHead := operation.Push.KeptHead; !keptHead.IsZero() {
		flags |= flagKeptHead
		fields.writeBytes(keptHead.Bytes())
	}
	if operation.IsFromSlowInstance {
		flags |= flagSlowInstance
	}
	w.writeInteger(flags)
	w.data = append(w.data, fields.data...)
}

func (r *fieldReader) readRequest(operation *Operation) {
	flags := r.readEnumeration(flagLimit - 1)
	operation.IsRefLimited, operation.IsFromSlowInstance = flags&flagRefLimited != 0, flags&flagSlowInstance != 0
	if flags&flagObservedAt != 0 {
		operation.ObservedAt = new(r.readInteger(math.MaxUint64))
	}
	if flags&flagRequestID != 0 {
		operation.RequestID = RequestID(r.readInteger(math.MaxUint64))
	}
	if flags&flagRefQuota != 0 {
		r.setError(decoder.Unmarshal(r.readBytes(), &operation.Push.RefQuota))
	}
	if flags&flagTrustedBranches != 0 {
		r.setError(decoder.Unmarshal(r.readBytes(), &operation.Push.TrustedBranches))
	}
	if flags&flagKeptHead != 0 {
		r.readID(&operation.Push.KeptHead)
	}
}

func (w *fieldWriter) writePack(pack *Pack) {
	w.writeKey(pack.Key)
	w.writeInteger(pack.Base)
	w.writePackContent(pack)
}

func (r *fieldReader) readPack() *Pack {
	key, base, pack := r.readKey(), r.readInteger(math.MaxUint64), r.readPackContent()
	pack.Key, pack.Base = key, base
	return pack
}

func (w *fieldWriter) writePackContent(pack *Pack) {
	w.writeInteger(uint64(pack.Size))
	w.writeInteger(uint64(pack.ObjectCount))
	w.writeBytes(pack.Summary)
}

func (r *fieldReader) readPackContent() *Pack {
	return &Pack{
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
