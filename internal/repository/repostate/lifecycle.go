package repostate

import (
	"cmp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// Create makes a repository under a free name: an empty one, a fork, or a restored one.
type Create struct {
	Settings   Settings    `cbor:"1,keyasint"`
	Refs       []Ref       `cbor:"2,keyasint,omitempty"`
	LFSObjects []LFSObject `cbor:"3,keyasint,omitempty"`
	// Source is the pin of a fork, and Packs the packs and LFS prefixes that it covers.
	// After a Revalidate verdict the pin may be gone, so the fork needs a new one.
	Source *Source `cbor:"4,keyasint,omitempty"`
	Packs  []*Pack `cbor:"5,keyasint,omitempty"`
	// RestoredPinID is the pin of a Delete, whose packs and LFS prefixes become live again.
	RestoredPinID uint64 `cbor:"6,keyasint,omitempty"`
	// HasDiscards means that Packs hold objects that a ref update before a rename made unreachable, or many that only omitted refs reach.
	HasDiscards bool `cbor:"7,keyasint,omitempty"`
	// InheritedHeads concatenates the HeadHistory.FormerIDs of a renamed repository and the value of its default branch.
	// It has no effect on the state, so a release that ignores or drops it computes the same checkpoints.
	InheritedHeads []byte `cbor:"8,keyasint,omitempty"`
	// OlderHeads, in a rename, becomes that of the HeadHistory.
	OlderHeads OlderHeads `cbor:"9,keyasint,omitzero"`
	// RemovedLFSObjects is that of the renamed or restored repository.
	RemovedLFSObjects []uint64 `cbor:"10,keyasint,omitempty"`
	// RefFile replaces Refs in a fork with many.
	RefFile *RefFile `cbor:"215,keyasint,omitempty"`
	// InheritedCache holds the State.ListTreeCachePacks of the source of a fork.
	InheritedCache []*Pack `cbor:"217,keyasint,omitempty"`
	// RefPatterns, unless empty, has selected the refs of a fork.
	RefPatterns []string `cbor:"216,keyasint,omitempty"`
	// Queues and Checks are those of a renamed repository.
	Queues []*Queue `cbor:"160,keyasint,omitempty"`
	Checks []Check  `cbor:"161,keyasint,omitempty"`
}

// NewCopy returns the operation, without settings, that creates a fork or a renamed
// repository from v, which must be the state of sourceName right after an AddPin.
func (v RefView) NewCopy(sourceName reponame.Name) *Create {
	return v.newCopyWithRefs(sourceName, v.ListRefsWithoutQueues())
}

func (v RefView) newCopyWithRefs(sourceName reponame.Name, refs []Ref) *Create {
	create := &Create{
		Refs:        refs,
		LFSObjects:  slices.Collect(v.LFSObjects.All()),
		Source:      &Source{Name: sourceName, PinID: v.Sequence},
		Packs:       slices.Concat(v.Packs, v.LFSPrefixes),
		HasDiscards: v.Status == Frozen && (v.LastDiscardSlot > v.PrunedThroughSlot || v.HasCondemnedPacks()),
	}
	if v.Status == Frozen {
		create.RemovedLFSObjects, create.InheritedCache = v.RemovedLFSObjects, v.HeadHistory.InheritedCache
	}
	return create
}

func (c *Create) evaluateOperation(state *State, operation *Operation) Verdict {
	if state.Exists() {
		return reject(AlreadyExists, "repository already exists")
	}
	if pin, found := state.GetPin(c.RestoredPinID); c.RestoredPinID != 0 && (!found || pin.Holder != "") {
		return reject(NotFound, "deleted repository is past its retention period")
	}
	for _, pack := range c.Packs {
		if c.Source == nil && !pack.IsLFSPrefix() && pack.Base < state.Floor { // Collection may have deleted it.
			return reject(Revalidate, "pack base %d is below floor %d", pack.Base, state.Floor)
		}
	}
	if c.RefFile != nil && c.RefFile.Base < state.Floor {
		return reject(Revalidate, "ref file base %d is below floor %d", c.RefFile.Base, state.Floor)
	}
	return getFirstRejection(checkSettings(c.Settings.Head, c.Settings.Protected), state.checkValidation(operation))
}

func (c *Create) apply(state draftState, _ *Operation) {
	// Without a pin, Slot is 0.
	if deletion, _ := state.GetPin(c.RestoredPinID); deletion.Slot <= state.CreatedSlot {
		state.FirstSlot = state.Slot
	}
	state.activate(c.Settings)
	state.HeadHistory.OlderHeads, state.HeadHistory.InheritedCache = c.OlderHeads, c.InheritedCache
	for _, ref := range c.Refs {
		ref.Slot, ref.RequestIDs, ref.PackSequence = state.Slot, "", 0
		state.Refs.add(state.Slot, ref)
	}
	if c.RefFile != nil {
		state.createFromRefFile(c.RefFile)
	}
	state.addLFSObjects(c.LFSObjects)
	state.adoptQueues(c)
	state.addRemovedLFSObjects(c.RemovedLFSObjects)
	if c.Source != nil {
		state.Sources = append(state.Sources, Source{Name: c.Source.Name, PinID: c.Source.PinID, AddedAt: state.Sequence})
	}
	for _, pack := range c.Packs {
		state.addPack(pack, state.Sequence)
	}
	if c.RestoredPinID != 0 {
		for _, pack := range state.GetDeletedPacks(c.RestoredPinID) {
			state.addPack(pack, pack.AddedAt)
		}
		state.moveRefFileUses(c.RestoredPinID, notRemoved)
		state.removePin(c.RestoredPinID)
	}
	if c.RestoredPinID != 0 || c.HasDiscards {
		state.recordDiscard()
	}
}

func (s draftState) activate(settings Settings) {
	settings.Head = cmp.Or(settings.Head, DefaultHead)
	s.Status, s.Settings, s.CreatedSlot, s.CreatedAt = Active, settings, s.Slot, s.Time
	s.RenameTarget, s.FrozenSlot = "", 0
}

// Delete empties the repository and raises both floors. Without RedirectTo it
// places a pin with no holder, from which Create can restore the repository.
// On a Redirected name it removes the redirect.
type Delete struct {
	// RedirectTo ends a rename. It must be the RenameTarget of a Frozen repository.
	RedirectTo reponame.Name `cbor:"1,keyasint,omitempty"`
}

func (d *Delete) evaluateOperation(state *State, operation *Operation) Verdict {
	switch {
	case d.RedirectTo == "" && state.Status == Redirected:
		return Verdict{}
	case d.RedirectTo == "":
		return state.checkActive()
	case state.Status != Frozen || state.RenameTarget != d.RedirectTo:
		return reject(Superseded, "repository is not being renamed to %s", d.RedirectTo)
	default:
		return state.checkSameFreeze(operation)
	}
}

func (d *Delete) apply(state draftState, _ *Operation) {
	if state.Status == Active {
		state.addPin(Pin{Kind: DeletionPin})
	}
	matchesAll := func(*Pack) bool { return true }
	state.Packs = state.removePacks(state.Packs, matchesAll)
	state.LFSPrefixes = state.removePacks(state.LFSPrefixes, matchesAll)
	state.moveRefFileUses(notRemoved, state.Sequence)
	state.Settings, state.Refs = Settings{}, RefMap{misses: state.Refs.misses}
	state.Queues, state.Checks, state.RequestIndex = nil, Map[Check]{}, Map[IndexedRequest]{}
	state.LFSObjects, state.CondemnedLFSObjects, state.RemovedLFSObjects = Map[LFSObject]{}, nil, nil
	state.Floor, state.ValidationFloor, state.PrunedThroughSlot = state.Slot, state.Slot, state.Slot
	state.Tombstones, state.DeletedSlot = nil, state.Slot
	state.raiseDeltaHorizon()
	state.Status, state.RenameTarget, state.RefLeases = Redirected, d.RedirectTo, nil
	if d.RedirectTo == "" {
		state.Status, state.FrozenSlot = Deleted, 0
	}
}

// Freeze starts a rename by refusing writes, or cancels one if Target is empty.
type Freeze struct {
	Target reponame.Name `cbor:"1,keyasint,omitempty"`
	// TargetSlot is a slot of Target's log at which that name was free. It is the observed
	// slot of every Create of this rename, so at most one of them is accepted.
	TargetSlot uint64 `cbor:"2,keyasint,omitempty"`
}

func (f *Freeze) evaluateOperation(state *State, operation *Operation) Verdict {
	if state.Status == Frozen && f.Target == "" {
		return state.checkSameFreeze(operation)
	}
	return state.checkActive()
}

func (f *Freeze) apply(state draftState, _ *Operation) {
	state.ConfiguredSlot, state.RenameTargetSlot, state.RefLeases = state.Slot, f.TargetSlot, nil
	state.Status, state.RenameTarget, state.FrozenSlot = Frozen, f.Target, state.Slot
	if f.Target == "" {
		state.Status, state.FrozenSlot = Active, 0
	}
}

// JoinRename changes nothing. It records that the outcome of a request is that of a rename which another request started.
type JoinRename struct {
	FrozenSlot uint64 `cbor:"1,keyasint"`
}

func (*JoinRename) evaluateOperation(*State, *Operation) Verdict { return Verdict{} }

func (*JoinRename) apply(draftState, *Operation) {}

// checkSameFreeze stops a paused renamer from ending or canceling a later rename.
func (s *State) checkSameFreeze(operation *Operation) Verdict {
	if operation.ValidatedAt < s.FrozenSlot {
		return reject(Superseded, "another rename started in slot %d", s.FrozenSlot)
	}
	return Verdict{}
}

// Configure changes settings. Empty fields change nothing.
type Configure struct {
	// Head is the full name of the new default branch, which need not exist.
	Head string `cbor:"1,keyasint,omitempty"`
	// Protect and Unprotect hold the patterns to add to and remove from Settings.Protected.
	Protect   []string `cbor:"2,keyasint,omitempty"`
	Unprotect []string `cbor:"3,keyasint,omitempty"`
	// MissingLFSObjects is the new value of that setting.
	MissingLFSObjects *MissingLFSPolicy `cbor:"4,keyasint,omitzero"`
	// RefRules replaces the rules with the same patterns. One with only a pattern removes that rule.
	RefRules []RefRule `cbor:"5,keyasint,omitempty"`
}

func (c *Configure) evaluateOperation(state *State, _ *Operation) Verdict {
	return getFirstRejection(state.checkActive(), checkSettings(c.Head, c.Protect), state.checkRefRules(c.RefRules))
}

func (c *Configure) apply(state draftState, _ *Operation) {
	state.ConfiguredSlot = state.Slot
	if c.Head != "" {
		state.setHead(c.Head)
		state.HeadIsExplicit = true
	}
	if c.MissingLFSObjects != nil {
		state.MissingLFSObjects = *c.MissingLFSObjects
	}
	if len(c.RefRules) > 0 {
		state.RefRules, state.RefRulesChangedAt = state.mergeRefRules(c.RefRules), state.Time
	}
	kept := copyWithout(state.Protected, func(pattern string) bool { return slices.Contains(c.Unprotect, pattern) })
	state.Protected = slices.Compact(slices.Sorted(slices.Values(append(kept, c.Protect...))))
}

func checkSettings(head string, protectedPatterns []string) Verdict {
	if head != "" && (refname.Validate(head) != nil || !strings.HasPrefix(head, branchPrefix)) {
		return reject(Invalid, "default branch %q is not a valid ref name under %s", head, branchPrefix)
	}
	for _, pattern := range protectedPatterns {
		if err := refname.ValidatePattern(pattern); err != nil {
			return reject(Invalid, "%v", err)
		}
	}
	return Verdict{}
}
