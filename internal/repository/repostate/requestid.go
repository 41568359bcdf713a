package repostate

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// The state remembers decided requests in the ref that they updated, and in short lists of receipts.
// Its size therefore does not depend on the request rate. See journal/idempotency-keys.md.
const (
	// Ref.RequestIDs holds the fingerprints of up to maxFingerprintCount requests, newest first.
	fingerprintSize     = 4
	maxFingerprintCount = 16
	maxReceiptCount     = 64
)

// RequestID is shared by the copies of a request with an idempotency key. It is 0 for any other request.
type RequestID uint64

// NewRequestID returns the ID of the request of actor with key and commands, or 0 if key is empty.
func NewRequestID(actor, key string, commands ...[]byte) RequestID {
	if key == "" {
		return 0
	}
	hash := sha256.New()
	for _, field := range append([][]byte{[]byte(actor), []byte(key)}, commands...) {
		hash.Write(binary.AppendUvarint(nil, uint64(len(field))))
		hash.Write(field)
	}
	return RequestID(max(1, binary.BigEndian.Uint64(hash.Sum(nil))))
}

func (id RequestID) getFingerprint() string {
	if id == 0 {
		return ""
	}
	return string(binary.BigEndian.AppendUint32(nil, uint32(id)))
}

func (id RequestID) isListedIn(fingerprints string) bool {
	for fingerprint := id.getFingerprint(); len(fingerprints) >= fingerprintSize; fingerprints = fingerprints[fingerprintSize:] {
		if fingerprints[:fingerprintSize] == fingerprint {
			return true
		}
	}
	return false
}

// joinRequestIDs returns the RequestIDs of a ref after the updates of older and then those of newer.
func joinRequestIDs(newer, older string) string {
	return (newer + older)[:min(len(newer)+len(older), maxFingerprintCount*fingerprintSize)]
}

// MayHaveForgottenRequests reports whether RequestIDs has reached its limit.
func (r Ref) MayHaveForgottenRequests() bool {
	return len(r.RequestIDs) >= maxFingerprintCount*fingerprintSize
}

// Receipt names the slot with the final verdict on a request.
type Receipt struct {
	_         struct{} `cbor:",toarray"`
	RequestID RequestID
	Slot      uint64
}

// Receipts holds the last requests, oldest first, in separate lists so that frequent
// ones do not displace rare ones. Deleting the repository keeps them.
type Receipts struct {
	Pushes     []Receipt `cbor:"1,keyasint,omitempty"`
	Others     []Receipt `cbor:"2,keyasint,omitempty"`
	Rejections []Receipt `cbor:"3,keyasint,omitempty"`
}

func (r Receipts) clip() Receipts {
	return Receipts{Pushes: slices.Clip(r.Pushes), Others: slices.Clip(r.Others), Rejections: slices.Clip(r.Rejections)}
}

func (r *Receipts) addDecision(slot uint64, decision Decision) {
	list := &r.Others
	if !decision.Verdict.IsAccepted() {
		list = &r.Rejections
	} else if decision.Operation.Push != nil {
		list = &r.Pushes
	}
	*list = append((*list)[max(0, len(*list)+1-maxReceiptCount):], Receipt{RequestID: decision.Operation.RequestID, Slot: slot})
}

// EndsRequest reports whether the decision is the verdict that every copy of its request gets.
// The author of any other rejection goes on, or confirms it with a Refusal.
func (d *Decision) EndsRequest() bool {
	switch operation := d.Operation; {
	case operation.RequestID == 0, d.Verdict.Code == Duplicate:
		return false
	case d.Verdict.IsAccepted(), operation.Refusal != nil:
		return true
	default:
		return operation.Push != nil && d.Verdict.Code == Stale && d.Verdict.ChangedSlot == 0
	}
}

// GetFinalVerdict returns the answer to the request that the decision ends. A reset fences a Refusal too, which still ends its request.
func (d *Decision) GetFinalVerdict() Verdict {
	if refusal := d.Operation.Refusal; refusal != nil && d.Verdict.Code == Fenced {
		return refusal.Verdict
	}
	return d.Verdict
}

// Refusal records that an instance rejected a request, so that no copy of it is accepted.
type Refusal struct {
	Verdict Verdict `cbor:"1,keyasint"`
	// Ref and Old are from the update of a push whose ref remembers the request.
	Ref string    `cbor:"2,keyasint,omitempty"`
	Old object.ID `cbor:"3,keyasint"`
}

// NewRefusal returns the Refusal of a request with updates, which may be empty.
func NewRefusal(verdict Verdict, updates []RefUpdate) *Refusal {
	update := findMarkedUpdate(updates)
	return &Refusal{Verdict: verdict, Ref: update.Name, Old: update.Old}
}

func (r *Refusal) evaluateOperation(*State, *Operation) Verdict { return r.Verdict }

func (*Refusal) apply(draftState, *Operation) {}

// findMarkedUpdate returns the update whose ref remembers the request, or the zero value if there is none.
func findMarkedUpdate(updates []RefUpdate) RefUpdate {
	if len(updates) == 0 {
		return RefUpdate{}
	}
	return updates[max(0, slices.IndexFunc(updates, func(update RefUpdate) bool { return update.Old != update.New }))]
}

// FindRequest returns 0 unless the state remembers a verdict on a copy of operation after its ExpiredSlot. It then
// returns the slot of that verdict or, if the request's ref has changed again, possibly that of a later change.
func (s *State) FindRequest(operation *Operation) (slot uint64) {
	if !operation.MayBeDuplicate() {
		return 0
	}
	for _, receipts := range [][]Receipt{s.Receipts.Pushes, s.Receipts.Others, s.Receipts.Rejections} {
		for _, receipt := range receipts {
			if receipt.RequestID == operation.RequestID {
				slot = max(slot, receipt.Slot)
			}
		}
	}
	switch {
	case slot > operation.ExpiredSlot:
	case operation.Push != nil:
		slot = s.findRequestInRef(operation.RequestID, findMarkedUpdate(operation.Push.Updates).Name)
	case operation.Refusal != nil && operation.Refusal.Ref != "":
		slot = s.findRequestInRef(operation.RequestID, operation.Refusal.Ref)
	case operation.ReportCheck != nil:
		slot = s.findRequestInCheck(operation.RequestID, operation.ReportCheck)
	}
	if slot <= operation.ExpiredSlot {
		return 0
	}
	return slot
}

func (s *State) findRequestInRef(id RequestID, name string) uint64 {
	if ref, _ := s.Refs.get(name); id.isListedIn(ref.RequestIDs) {
		return ref.Slot
	}
	for _, tombstone := range slices.Backward(s.Tombstones) {
		if tombstone.Name == name && id.isListedIn(tombstone.RequestIDs) {
			return tombstone.Slot
		}
	}
	return 0
}
