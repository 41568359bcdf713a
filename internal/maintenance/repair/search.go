package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// search is a local search for an order of the candidates that nothing in the bucket contradicts.
type search struct {
	*tail
	priorities map[repostate.UploadID]priority
	best       outcome
}

func newSearch(t *tail, preferredIDs []string) *search {
	s := &search{tail: t, priorities: computePriorities(t, preferredIDs)}
	s.best = t.replay(slices.SortedStableFunc(slices.Values(t.candidates), func(left, right repostate.Proposal) int {
		return cmp.Compare(s.priorities[right.UploadWindow.ID], s.priorities[left.UploadWindow.ID])
	}))
	return s
}

// removeContradictions moves one candidate at a time, while that lowers the number of contradictions.
func (s *search) removeContradictions(ctx context.Context) error {
	for previousCount := -1; s.best.contradictionCount != previousCount; {
		previousCount = s.best.contradictionCount
		for _, tryMove := range []func(repostate.Proposal){s.tryEarlier, s.tryLater, s.tryLaterWithConflicts} {
			for _, candidate := range s.candidates {
				if s.best.contradictionCount == 0 || ctx.Err() != nil {
					return ctx.Err()
				}
				tryMove(candidate)
			}
		}
	}
	return nil
}

func (s *search) tryEarlier(candidate repostate.Proposal) {
	for _, result := range s.replayEarlier(candidate) {
		s.keepIfBetter(result)
	}
}

func (s *search) tryLater(candidate repostate.Proposal) {
	s.tryLaterSlots(candidate.UploadWindow, func(other repostate.Proposal) bool { return other.UploadWindow.ID == candidate.UploadWindow.ID })
}

// tryLaterWithConflicts also moves the pushes that would be accepted instead of candidate.
func (s *search) tryLaterWithConflicts(candidate repostate.Proposal) {
	s.tryLaterSlots(candidate.UploadWindow, func(other repostate.Proposal) bool { return haveConflict(candidate, other) })
}

// tryLaterSlots moves the proposals that match to the end of each missing slot in window, and past the head, which omits them.
func (s *search) tryLaterSlots(window repostate.UploadWindow, matches func(repostate.Proposal) bool) {
	for _, slot := range slices.Concat(s.listWindow(window), []uint64{s.head + 1}) {
		proposals := slices.DeleteFunc(slices.Clone(s.best.proposals), matches)
		for _, moved := range s.best.proposals {
			if matches(moved) {
				moved.UploadWindow.Base = max(moved.UploadWindow.Base, slot-1)
				proposals = append(proposals, moved)
			}
		}
		s.keepIfBetter(s.replay(proposals))
	}
}

func (s *search) keepIfBetter(result outcome) {
	if result.contradictionCount < s.best.contradictionCount {
		s.best = result
	}
}

// replayEarlier moves candidate to the start, and to just before the first push that conflicts with it, which keeps the IDs of pins.
func (s *search) replayEarlier(candidate repostate.Proposal) []outcome {
	others := slices.DeleteFunc(slices.Clone(s.best.proposals), func(other repostate.Proposal) bool { return other.UploadWindow.ID == candidate.UploadWindow.ID })
	replayAt := func(index int) outcome { return s.replay(slices.Insert(slices.Clone(others), index, candidate)) }
	results := []outcome{replayAt(0)}
	if index := slices.IndexFunc(others, func(other repostate.Proposal) bool { return haveConflict(candidate, other) }); index > 0 {
		results = append(results, replayAt(index))
	}
	return results
}

// haveConflict reports whether two pushes expect the same old value of a ref.
func haveConflict(left, right repostate.Proposal) bool {
	return slices.ContainsFunc(listUpdates(left.Operation), func(update repostate.RefUpdate) bool {
		return slices.ContainsFunc(listUpdates(right.Operation), func(other repostate.RefUpdate) bool { return update.Name == other.Name && update.Old == other.Old })
	})
}

// listAmbiguousUploads returns the users' operations that the best order rejects and an equally good order accepts.
func (s *search) listAmbiguousUploads() (uploadIDs []repostate.UploadID) {
	for _, candidate := range s.candidates {
		isAccepted, isDecided := s.best.isAccepted[candidate.UploadWindow.ID]
		if isDecided && !isAccepted && logevent.IsUserKind(candidate.Operation.GetKind()) &&
			slices.ContainsFunc(s.replayEarlier(candidate), func(alternative outcome) bool { return s.isPlausible(alternative, candidate) }) {
			uploadIDs = append(uploadIDs, candidate.UploadWindow.ID)
		}
	}
	return uploadIDs
}

// isPlausible reports whether alternative accepts candidate, contradicts nothing, and rejects no upload with a
// higher priority. A retry of an accepted push has the same updates, and so would change nothing.
func (s *search) isPlausible(alternative outcome, candidate repostate.Proposal) bool {
	updates := listUpdates(candidate.Operation)
	return alternative.contradictionCount == 0 && alternative.isAccepted[candidate.UploadWindow.ID] &&
		!slices.ContainsFunc(s.candidates, func(other repostate.Proposal) bool {
			isDisplaced := s.best.isAccepted[other.UploadWindow.ID] && !alternative.isAccepted[other.UploadWindow.ID]
			isRetry := len(updates) > 0 && slices.Equal(updates, listUpdates(other.Operation))
			return isDisplaced && (isRetry || s.priorities[other.UploadWindow.ID] > s.priorities[candidate.UploadWindow.ID])
		})
}
