package repostate

import (
	"cmp"
	"encoding/hex"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// Each fork of a moving repository keeps about one replaced pack. A retained cohort takes such packs out of the served
// state, as another Cohort does with live ones. Its members never become live again, and leave it when they lose their pins.
// It ends with the last pin in its range, in either form. See journal/cheap-forks.md.

// RetainedRange describes a retained cohort. All are values of State.Sequence.
type RetainedRange struct {
	_ struct{} `cbor:",toarray"`
	// LiveSince is the lowest at which a member was live. FirstRemovedAt and LastRemovedAt bound the RemovedAt of the members.
	LiveSince, FirstRemovedAt, LastRemovedAt uint64
}

// SealRetained makes the result of State.ListSealableRetained for FirstRemovedAt and LastRemovedAt one cohort. That replaces the cohorts in that range.
type SealRetained struct {
	// Repository is the name of the log.
	Repository     reponame.Name `cbor:"1,keyasint"`
	FirstRemovedAt uint64        `cbor:"2,keyasint"`
	// Packs holds that result at Operation.ValidatedAt. Its last pack has LastRemovedAt.
	Packs []*Pack `cbor:"3,keyasint"`
}

// IsRetained reports whether c, which may be nil, is a retained cohort.
func (c *Cohort) IsRetained() bool { return c != nil && c.Retained.LastRemovedAt != 0 }

// isSealableRetained is false for a pack that a rule may read: an inherited one, and one that a restore may revive.
func (s *State) isSealableRetained(retained RetainedPack) bool {
	pack := retained.Pack
	return pack.Slot > s.DeletedSlot && !pack.IsLFSPrefix() && !s.IsInherited(pack) && (pack.Cohort == nil || pack.Cohort.IsRetained() && !pack.IsCohort())
}

// ListSealableRetained returns copies, with RemovedAt, of the own packs that the existing repository
// has replaced in that range of sequences. It omits the members of collapsed cohorts.
func (s *State) ListSealableRetained(firstRemovedAt, lastRemovedAt uint64) (packs []*Pack) {
	for _, retained := range s.Retained {
		if firstRemovedAt <= retained.RemovedAt && retained.RemovedAt <= lastRemovedAt && s.isSealableRetained(retained) {
			pack := retained.Pack.withCohort(nil)
			pack.RemovedAt, packs = retained.RemovedAt, append(packs, pack)
		}
	}
	return packs
}

func (l *SealRetained) isWellFormed() bool { return l == nil || areMembersWellFormed(l.Packs) }

func (l *SealRetained) evaluateOperation(state *State, operation *Operation) Verdict {
	if state.RetainedSealSlot > operation.ValidatedAt || state.LastReset.Slot > operation.ValidatedAt {
		return reject(Superseded, "the retained packs were sealed or repaired after slot %d", operation.ValidatedAt)
	}
	return state.checkActive()
}

func (l *SealRetained) apply(state draftState, _ *Operation) {
	span := RetainedRange{LiveSince: math.MaxUint64, FirstRemovedAt: l.FirstRemovedAt, LastRemovedAt: l.Packs[len(l.Packs)-1].RemovedAt}
	for _, pack := range l.Packs {
		span.LiveSince = min(span.LiveSince, RetainedPack{Pack: pack}.getLiveSince())
	}
	cohort := &Cohort{Digest: computeCohortDigest(l.Packs), Repository: l.Repository, Slot: state.Slot, PackCount: uint32(len(l.Packs)), Retained: span}
	isReplaced := func(other *Cohort) bool {
		return other.IsRetained() && other.Retained.FirstRemovedAt >= span.FirstRemovedAt
	}
	state.RetainedCohorts, state.RetainedSealSlot = append(copyWithout(state.RetainedCohorts, isReplaced), cohort), state.Slot
	state.Retained = copyWithout(state.Retained, func(retained RetainedPack) bool { return retained.Pack.IsCohort() && isReplaced(retained.Pack.Cohort) })
	for index, retained := range state.Retained {
		if span.FirstRemovedAt <= retained.RemovedAt && retained.RemovedAt <= span.LastRemovedAt && state.isSealableRetained(retained) {
			state.Retained[index].Pack = retained.Pack.withCohort(cohort)
		}
	}
	state.dropUnpinned()
}

// newPlaceholder returns the entry of Metadata.Retained for a collapsed retained cohort. A pin that covers a member covers it too.
func (c *Cohort) newPlaceholder() RetainedPack {
	placeholder := &Pack{Key: cohortKeyPrefix + hex.EncodeToString(c.Digest[:]), AddedAt: c.Retained.LiveSince, Cohort: c}
	return RetainedPack{Pack: placeholder, RemovedAt: c.Retained.LastRemovedAt}
}

// collapseRetainedCohorts returns s with a placeholder for each retained cohort, before the other retained packs. That is s itself if it has those.
func (s *State) collapseRetainedCohorts() *State {
	isOfCohort := func(retained RetainedPack) bool { return retained.Pack.Cohort.IsRetained() }
	count := len(s.RetainedCohorts)
	if count == 0 || len(s.Retained) >= count && !slices.ContainsFunc(s.Retained[count:], isOfCohort) &&
		!slices.ContainsFunc(s.Retained[:count], func(retained RetainedPack) bool { return !isOfCohort(retained) || !retained.Pack.IsCohort() }) {
		return s
	}
	collapsed := *s
	collapsed.Retained = nil
	for _, cohort := range s.RetainedCohorts {
		collapsed.Retained = append(collapsed.Retained, cohort.newPlaceholder())
	}
	collapsed.Retained = append(collapsed.Retained, copyWithout(s.Retained, isOfCohort)...)
	return &collapsed
}

// expandRetainedCohorts returns retainedPacks with the members of the retained cohorts in m, in the order of their removal.
func (m CohortMembers) expandRetainedCohorts(retainedPacks []RetainedPack) (expanded []RetainedPack) {
	isExpanded := false
	for _, retained := range retainedPacks {
		if m[retained.Pack] == nil || !retained.Pack.Cohort.IsRetained() {
			expanded = append(expanded, retained)
			continue
		}
		for _, stored := range m[retained.Pack] {
			member := stored.withCohort(retained.Pack.Cohort)
			member.RemovedAt, expanded, isExpanded = 0, append(expanded, RetainedPack{Pack: member, RemovedAt: stored.RemovedAt}), true
		}
	}
	if isExpanded {
		slices.SortStableFunc(expanded, func(left, right RetainedPack) int { return cmp.Compare(left.RemovedAt, right.RemovedAt) })
	}
	return expanded
}
