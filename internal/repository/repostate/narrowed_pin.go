package repostate

import "slices"

// ListCohortsOfNarrowedPins returns the placeholders of the pinned cohorts that have a member which no holder uses.
// A narrowed pin covers every member until an Unseal. The cohorts of s must be expanded.
func (s *State) ListCohortsOfNarrowedPins() (placeholders []*Pack) {
	type occurrence struct {
		digest     [16]byte
		restoredAt uint64
	}
	hasUnusedMember := map[occurrence]bool{}
	for _, retained := range s.Retained {
		if pack := retained.Pack; isMember(pack) && !pack.Cohort.IsRetained() && !s.isPinned(RetainedPack{Pack: pack.withCohort(nil), RemovedAt: retained.RemovedAt}) {
			hasUnusedMember[occurrence{pack.Cohort.Digest, pack.RestoredAt}] = true
		}
	}
	if len(hasUnusedMember) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.CollapseCohorts().ListCollapsedCohorts(), func(placeholder *Pack) bool {
		return placeholder.Cohort.IsRetained() || !hasUnusedMember[occurrence{placeholder.Cohort.Digest, placeholder.RestoredAt}]
	})
}
