package repostate

// Operation is one requested change. Exactly one of the fields from Push on is set.
type Operation struct {
	// Actor identifies the requester in the audit trail.
	Actor string `cbor:"1,keyasint,omitempty"`
	// ValidatedAt is the Slot of the oldest state on which the requester relied.
	// Every kind but Fence, Unpin and ReleaseSource must set it.
	ValidatedAt uint64 `cbor:"2,keyasint,omitempty"`
	// ObservedAt is the slot at which the preconditions are fixed, or nil if that is ValidatedAt.
	// Validating again raises ValidatedAt, and must keep the observed slot.
	ObservedAt *uint64 `cbor:"18,keyasint,omitempty"`
	// IsRefLimited means that the requester may write only some refs. Such a requester
	// neither chooses the default branch nor takes the name of a deleted repository.
	IsRefLimited bool `cbor:"19,keyasint,omitempty"`
	// IsFromSlowInstance leaves the merges that Pack completes to another instance. No rule reads it.
	IsFromSlowInstance bool `cbor:"151,keyasint,omitempty"`
	// RequestID, unless 0, makes the operation a Duplicate if a copy of its request was decided after ExpiredSlot.
	RequestID   RequestID `cbor:"20,keyasint,omitempty"`
	ExpiredSlot uint64    `cbor:"21,keyasint,omitempty"`
	// Pack becomes live if the operation is accepted. Push, Replace, Promote,
	// Condemn and Retire may carry one. The log assigns its Key and Base.
	Pack *Pack `cbor:"3,keyasint,omitempty"`
	// IsVersion1 gives a Push the effect that it has in format version 1.
	IsVersion1 bool `cbor:"17,keyasint,omitempty"`
	// Merges is set on a Push of one ref that decides merge requests. Version 3 also has an empty one on a Push with ChecksPeeledTags.
	Merges *MergeBatch `cbor:"40,keyasint,omitempty"`
	// MergeAnswer is an operation of its own unless Push is set.
	MergeAnswer *MergeAnswer `cbor:"180,keyasint,omitempty"`
	// QueueChange is set on a Push that is a step of a merge queue.
	QueueChange *QueueChange `cbor:"160,keyasint,omitempty"`
	// Position names the last slot that the uploader had applied. Only manifests have one, and no rule reads it.
	// It is nil in an upload of version 1 or 2, which must not be proposed.
	Position *Position `cbor:"24,keyasint,omitempty"`
	// Version2Position is read only by CutPosition.
	Version2Position *legacyPosition `cbor:"0,keyasint,omitempty"`

	Push          *Push          `cbor:"4,keyasint,omitempty"`
	Replace       *Replace       `cbor:"5,keyasint,omitempty"`
	Promote       *Promote       `cbor:"70,keyasint,omitempty"`
	Fence         *Fence         `cbor:"6,keyasint,omitempty"`
	Condemn       *Condemn       `cbor:"7,keyasint,omitempty"`
	Retire        *Retire        `cbor:"8,keyasint,omitempty"`
	Create        *Create        `cbor:"9,keyasint,omitempty"`
	Delete        *Delete        `cbor:"10,keyasint,omitempty"`
	Configure     *Configure     `cbor:"11,keyasint,omitempty"`
	Freeze        *Freeze        `cbor:"12,keyasint,omitempty"`
	AddPin        *AddPin        `cbor:"13,keyasint,omitempty"`
	Unpin         *Unpin         `cbor:"14,keyasint,omitempty"`
	ReleaseSource *ReleaseSource `cbor:"15,keyasint,omitempty"`
	AddLFSObjects *AddLFSObjects `cbor:"16,keyasint,omitempty"`
	Refusal       *Refusal       `cbor:"22,keyasint,omitempty"`
	JoinRename    *JoinRename    `cbor:"23,keyasint,omitempty"`
	ReserveRef    *ReserveRef    `cbor:"25,keyasint,omitempty"`
	Reset         *Reset         `cbor:"26,keyasint,omitempty"`
	ReplaceLayers *ReplaceLayers `cbor:"35,keyasint,omitempty"`
	ReplaceRuns   *ReplaceRuns   `cbor:"130,keyasint,omitempty"`
	Seal          *Seal          `cbor:"230,keyasint,omitempty"`
	Unseal        *Unseal        `cbor:"231,keyasint,omitempty"`
	ReserveSlot   *ReserveSlot   `cbor:"32,keyasint,omitempty"`

	SealRetained      *SealRetained      `cbor:"215,keyasint,omitempty"`
	SupersedeMerges   *SupersedeMerges   `cbor:"41,keyasint,omitempty"`
	CondemnLFSObjects *CondemnLFSObjects `cbor:"80,keyasint,omitempty"`
	RetireLFSObjects  *RetireLFSObjects  `cbor:"81,keyasint,omitempty"`
	AdvanceRegrouping *AdvanceRegrouping `cbor:"131,keyasint,omitempty"`
	ReleaseLFSKeys    *ReleaseLFSKeys    `cbor:"82,keyasint,omitempty"`
	ReportCheck       *ReportCheck       `cbor:"161,keyasint,omitempty"`
	ExpireRecords     *ExpireRecords     `cbor:"162,keyasint,omitempty"`
}

// change is the rule and the effect of one kind of operation.
type change interface {
	// evaluateOperation decides the operation. It does not modify state.
	evaluateOperation(state *State, operation *Operation) Verdict
	// apply makes the effect of an accepted operation.
	apply(state draftState, operation *Operation)
}

// getChange returns the field that is set and its name, or a nil change.
func (o *Operation) getChange() (change, string) { //nolint:funlen // It has one case for each kind.
	switch {
	case o.Push != nil && o.IsVersion1:
		return version1Push{o.Push}, "push"
	case o.Push != nil:
		return o.Push, "push"
	case o.Replace != nil:
		return o.Replace, "replace"
	case o.Promote != nil:
		return o.Promote, "promote"
	case o.Fence != nil:
		return o.Fence, "fence"
	case o.Condemn != nil:
		return o.Condemn, "condemn"
	case o.Retire != nil:
		return o.Retire, "retire"
	case o.Create != nil:
		return o.Create, "create"
	case o.Delete != nil:
		return o.Delete, "delete"
	case o.Configure != nil:
		return o.Configure, "configure"
	case o.Freeze != nil:
		return o.Freeze, "freeze"
	case o.AddPin != nil:
		return o.AddPin, "pin"
	case o.Unpin != nil:
		return o.Unpin, "unpin"
	case o.ReleaseSource != nil:
		return o.ReleaseSource, "release_source"
	case o.AddLFSObjects != nil:
		return o.AddLFSObjects, "add_large_objects"
	case o.CondemnLFSObjects != nil:
		return o.CondemnLFSObjects, "condemn_large_objects"
	case o.RetireLFSObjects != nil:
		return o.RetireLFSObjects, "retire_large_objects"
	case o.ReleaseLFSKeys != nil:
		return o.ReleaseLFSKeys, "release_large_objects"
	case o.ReportCheck != nil:
		return o.ReportCheck, "check"
	case o.ExpireRecords != nil:
		return o.ExpireRecords, "expire_records"
	case o.MergeAnswer != nil:
		return o.MergeAnswer, "merge_answer"
	case o.Refusal != nil:
		return o.Refusal, "refusal"
	case o.JoinRename != nil:
		return o.JoinRename, "join_rename"
	case o.ReserveRef != nil:
		return o.ReserveRef, "reserve_ref"
	case o.SupersedeMerges != nil:
		return o.SupersedeMerges, "supersede_merges"
	case o.ReplaceLayers != nil:
		return o.ReplaceLayers, "replace_layers"
	case o.ReplaceRuns != nil:
		return o.ReplaceRuns, "replace_runs"
	case o.Seal != nil:
		return o.Seal, "seal"
	case o.SealRetained != nil:
		return o.SealRetained, "seal_retained"
	case o.Unseal != nil:
		return o.Unseal, "unseal"
	case o.AdvanceRegrouping != nil:
		return o.AdvanceRegrouping, "advance_regrouping"
	case o.Reset != nil:
		return o.Reset, "reset"
	case o.ReserveSlot != nil:
		return o.ReserveSlot, "reserve_slot"
	}
	return nil, "unknown"
}

// GetKind returns the name of the operation's kind in snake case, such as "push".
func (o *Operation) GetKind() string {
	_, kind := o.getChange()
	return kind
}

// EvaluateOperation returns the verdict that operation would get as the next one after s.
func (s *State) EvaluateOperation(operation *Operation) Verdict {
	return s.evaluateStoredOperation(s.advanceRequiredRefs(operation, s, &SlotRecord{}))
}

// evaluateStoredOperation applies only the rules, which read nothing that a checkpoint lacks.
func (s *State) evaluateStoredOperation(operation *Operation) Verdict {
	change, _ := operation.getChange()
	if change == nil {
		return reject(Invalid, "operation has no known kind")
	}
	if !operation.hasWellFormedCohorts() {
		return reject(Invalid, "operation has an empty cohort, or the placeholder of one")
	}
	if operation.IsRefLimited && s.Status == Deleted {
		return reject(NotFound, "repository was deleted, and a token that is limited to some refs cannot reuse its name")
	}
	if verdict := getFirstRejection(change.evaluateOperation(s, operation), s.checkPreconditions(operation)); !verdict.IsAccepted() {
		return verdict
	}
	if pack := operation.Pack; pack != nil && pack.Key != "" && pack.Base < s.Floor {
		return reject(Fenced, "pack base %d is below floor %d", pack.Base, s.Floor)
	}
	return Verdict{}
}

// checkValidation rejects an operation that relied on a state from before a
// deletion or a Condemn, in which it may have seen objects that are now gone.
func (s *State) checkValidation(operation *Operation) Verdict {
	if operation.ValidatedAt < s.ValidationFloor {
		return reject(Revalidate, "validated at slot %d, below validation floor %d", operation.ValidatedAt, s.ValidationFloor)
	}
	return Verdict{}
}

// checkActive rejects a change unless the repository exists and accepts writes.
func (s *State) checkActive() Verdict {
	switch s.Status {
	case Active:
		return Verdict{}
	case Frozen:
		return reject(Renamed, "repository is being renamed to %s", s.RenameTarget)
	case Redirected:
		return reject(Renamed, "repository was renamed to %s", s.RenameTarget)
	default:
		return reject(NotFound, "repository does not exist")
	}
}

// checkExists rejects a change unless the repository exists.
func (s *State) checkExists() Verdict {
	if s.Exists() {
		return Verdict{}
	}
	return s.checkActive()
}
