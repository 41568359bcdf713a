package repostate

import (
	"cmp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
)

const branchPrefix = "refs/heads/"

// ImportOption marks the Push of an import. The next import may overwrite or delete its refs, so no client may send it.
const ImportOption = "packlog-import"

// conventionalHeads are the preferred default branches, best first.
var conventionalHeads = []string{DefaultHead, "refs/heads/master"}

// Ancestry is what validation established about an update from one object to another.
type Ancestry uint8

// The values are stored in the bucket.
const (
	// AncestryUnknown means that validation did not walk far enough to tell.
	AncestryUnknown Ancestry = iota
	// FastForward means that Old is an ancestor of New.
	FastForward
	// Forced means that Old is not an ancestor of New.
	Forced
)

// Push updates refs, all or none. It creates the repository if the name is free.
type Push struct {
	Format  object.Format `cbor:"1,keyasint,omitempty"`
	Updates []RefUpdate   `cbor:"2,keyasint"`
	// Options holds the client's push options.
	Options []string `cbor:"3,keyasint,omitempty"`
	// Configure, if not nil, applies together with Updates, which may then delete the former default branch.
	Configure *Configure `cbor:"4,keyasint,omitempty"`
	// DependsOnSettings means that the author chose Updates by the settings, so any change of those rejects the push.
	DependsOnSettings bool `cbor:"5,keyasint,omitempty"`
	// RefQuota, if not nil, limits the refs that the push may create.
	RefQuota *RefQuota `cbor:"6,keyasint,omitempty"`
	// RetainedIDs holds the heads of an import's batches. They count as ref values that this slot discards.
	RetainedIDs []object.ID `cbor:"7,keyasint,omitempty"`
	// ChecksPeeledTags lets the required checks of a commit count for its annotated tags.
	ChecksPeeledTags bool `cbor:"20,keyasint,omitempty"`
	// TrustedBranches is nil unless the check of denied paths depends on more than the updated refs.
	TrustedBranches *TrustedBranches `cbor:"80,keyasint,omitempty"`
	// KeptHead, in a rewind of the default branch, is zero or a former value of that branch which its new value reaches.
	KeptHead object.ID `cbor:"81,keyasint,omitzero"`
}

// GetConfigure returns the change of settings that the operation makes alone or as part of a Push, or nil.
func (o *Operation) GetConfigure() *Configure {
	if o.Push != nil {
		return o.Push.Configure
	}
	return o.Configure
}

// RefUpdate sets Name from Old to New. A zero ID means that the ref is absent.
type RefUpdate struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Old  object.ID
	New  object.ID
	// Peeled is the Ref.Peeled of New.
	Peeled   object.ID
	Ancestry Ancestry
}

// MayDiscardObjects reports whether Old may be unreachable after the update.
func (u *RefUpdate) MayDiscardObjects() bool {
	return !u.Old.IsZero() && u.Old != u.New && (u.New.IsZero() || u.Ancestry != FastForward)
}

// IsProtected reports whether the ref refuses deletes and forced updates.
func (s *Settings) IsProtected(name string) bool {
	return slices.ContainsFunc(s.Protected, func(pattern string) bool { return refname.Match(pattern, name) })
}

func (p *Push) evaluateOperation(state *State, operation *Operation) Verdict {
	if state.Status != Absent && state.Status != Deleted {
		if verdict := state.checkActive(); !verdict.IsAccepted() {
			return verdict
		}
		if p.Format != state.Format && !state.AcceptsAnyFormat() {
			return reject(Invalid, "push uses object format %s, but the repository uses %s", p.Format, state.Format)
		}
	}
	requiredHead := state.getRequiredHead()
	if p.Configure != nil {
		if verdict := p.Configure.evaluateOperation(state, operation); !verdict.IsAccepted() {
			return verdict
		}
		requiredHead = cmp.Or(p.Configure.Head, requiredHead)
	}
	existsAfterPush := make(map[string]bool, len(p.Updates))
	for _, update := range p.Updates {
		if _, isDuplicate := existsAfterPush[update.Name]; isDuplicate {
			return Verdict{Code: Invalid, Ref: update.Name, Message: "push has several updates for this ref"}
		}
		existsAfterPush[update.Name] = !update.New.IsZero()
	}
	if verdict := state.checkQueueChange(operation); !verdict.IsAccepted() {
		return verdict
	}
	for index := range p.Updates {
		update := &p.Updates[index]
		verdict := state.evaluateUpdate(update, existsAfterPush)
		// A pattern such as refs/* must not stop a merge queue.
		if isQueueRef := operation.QueueChange != nil && strings.HasPrefix(update.Name, QueueRefPrefix); verdict.IsAccepted() && !isQueueRef {
			verdict = getFirstRejection(state.checkProtection(update, requiredHead), state.checkRequiredChecks(update, operation))
		}
		if !verdict.IsAccepted() {
			verdict.Ref = update.Name
			return verdict
		}
	}
	if verdict := p.RefQuota.CheckUpdates(RefView{state}, p.Updates, maxQuotaScanCount); !verdict.IsAccepted() {
		return verdict
	}
	return getFirstRejection(state.checkMergedSources(operation.Merges), state.checkValidation(operation), state.CheckTrustedBranches(p.TrustedBranches, p.Updates))
}

// getRequiredHead returns the default branch if pushes must not delete it, and otherwise "".
func (s *State) getRequiredHead() string {
	if s.HeadIsExplicit || slices.Contains(conventionalHeads, s.Head) {
		return s.Head
	}
	return ""
}

func (s *State) evaluateUpdate(update *RefUpdate, existsAfterPush map[string]bool) Verdict {
	if err := refname.Validate(update.Name); err != nil {
		return reject(Invalid, "%v", err)
	}
	current, exists := s.Refs.get(update.Name)
	switch {
	case current.ID == update.Old:
	case !exists:
		return reject(Stale, "stale info: ref does not exist, expected %s; fetch first", update.Old)
	case update.Old.IsZero():
		return reject(Stale, "stale info: ref already exists at %s; fetch first", current.ID)
	default:
		return reject(Stale, "stale info: ref is at %s, expected %s; fetch first", current.ID, update.Old)
	}
	if !exists && !update.New.IsZero() {
		if conflict := s.findNameConflict(update.Name, existsAfterPush); conflict != "" {
			return reject(NameConflict, "%s exists, and one ref name cannot be a directory of another", conflict)
		}
	}
	return Verdict{}
}

// findNameConflict returns a ref that exists after the push and is a directory
// of name or lies below it. A conflict between two new refs is found from the longer one.
func (s *State) findNameConflict(name string, existsAfterPush map[string]bool) string {
	for end := strings.LastIndexByte(name, '/'); end > 0; end = strings.LastIndexByte(name[:end], '/') {
		exists, isUpdated := existsAfterPush[name[:end]]
		if !isUpdated {
			_, exists = s.Refs.get(name[:end])
		}
		if exists {
			return name[:end]
		}
	}
	for ref := range s.Refs.iterateRange(NewPrefixRange(name + "/")) {
		if exists, isUpdated := existsAfterPush[ref.Name]; exists || !isUpdated {
			return ref.Name
		}
	}
	return ""
}

func (s *State) checkProtection(update *RefUpdate, requiredHead string) Verdict {
	isDelete := update.New.IsZero()
	switch {
	case !update.MayDiscardObjects():
		return Verdict{}
	case isDelete && update.Name == requiredHead:
		return reject(Protected, "deletion of the current branch prohibited; change the default branch first")
	case !s.IsProtected(update.Name):
		return Verdict{}
	case isDelete:
		return reject(Protected, "protected ref cannot be deleted")
	case update.Ancestry == Forced:
		return reject(Protected, "protected ref accepts only fast-forward updates; fetch and rebase")
	default:
		return reject(Revalidate, "ref is protected, and the ancestry of the update is unknown")
	}
}

func (p *Push) apply(state draftState, operation *Operation) {
	isImporting := len(p.Updates) == 0 && (state.IsImporting || !state.Exists() && slices.Contains(p.Options, ImportOption))
	state.activateForPush(p.Format)
	state.IsImporting = isImporting
	entry := state.newRefEntry(operation)
	for index := range p.Updates {
		// An update to the same value must not violate the preconditions of a concurrent push.
		if update := &p.Updates[index]; update.Old != update.New {
			state.applyUpdate(update, entry)
			entry.RequestIDs = "" // See findMarkedUpdate.
		} else if operation.Merges != nil {
			state.EmptyMergeSlot = state.Slot
		}
	}
	if len(p.RetainedIDs) > 0 || len(p.Updates) == 0 && operation.Pack != nil {
		state.recordDiscard() // No ref reaches the copied source of a merge after a squash or a conflict.
	}
	if operation.Merges != nil {
		state.dropDecidedLeases(operation.Merges)
	}
	if operation.QueueChange != nil {
		state.applyQueueChange(operation)
	}
	if p.Configure != nil {
		p.Configure.apply(state, operation)
	}
	if !state.HeadIsExplicit {
		state.setHead(state.chooseHead(p, operation))
	}
}

// activateForPush creates the repository if the name is free, and fixes its object format.
func (s draftState) activateForPush(format object.Format) {
	if !s.Exists() {
		s.FirstSlot = s.Slot
		s.activate(Settings{})
	}
	s.Format, s.FormatIsUndecided = format, false
}

// newRefEntry returns the fields that describe operation in the refs that it updates.
func (s draftState) newRefEntry(operation *Operation) Ref {
	entry := Ref{RequestIDs: operation.RequestID.getFingerprint()}
	if !s.isLegacy() {
		entry.UpdatedAt, entry.UpdatedBy = s.Time, operation.Actor
		if operation.Pack != nil {
			entry.PackSequence = s.Sequence
		}
	}
	return entry
}

// applyUpdate completes and stores ref, a result of newRefEntry.
func (s draftState) applyUpdate(update *RefUpdate, ref Ref) {
	if update.MayDiscardObjects() {
		s.recordDiscard()
	}
	ref.Name, ref.ID, ref.Peeled, ref.Slot = update.Name, update.New, update.Peeled, s.Slot
	switch {
	case update.Old.IsZero() && update.New.IsZero():
	case update.Old.IsZero():
		s.Refs.add(s.Slot, ref)
	case !update.New.IsZero():
		s.Refs.update(s.Slot, ref)
	default:
		s.removeRef(update.Name, ref.RequestIDs)
	}
}
