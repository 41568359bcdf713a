package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// checkDependencies fails if a slot that the client may not have observed has deleted the
// repository, rewound the ref or merged a source of request. Other updates of the ref do not matter.
func (t *target) checkDependencies(ctx context.Context, write *commit.Write, request *repostate.MergeRequest) error {
	history := newRefHistory(t)
	verdict, err := write.CheckRecords(ctx, max(t.ref.Slot, t.state.DeletedSlot), func(record *repostate.SlotRecord) (bool, error) {
		err := history.addRecord(ctx, record)
		isMerged := func(source repostate.MergeSource) bool {
			return history.mergeSlotByCommit[source.Commit] > 0 || len(history.mergedCommitsByRef[source.Ref]) > 0
		}
		return record.Slot == t.state.DeletedSlot || history.rewindSlot > 0 || slices.ContainsFunc(request.Sources, isMerged), err
	})
	return cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, verdict))
}

// checkNotReplaced fails if the request of write may be meant for an earlier repository of the name. It precedes
// the copy of a fork's history, which has the files of that repository, and which a refusal does not remove.
func (t *target) checkNotReplaced(ctx context.Context, write *commit.Write) error {
	verdict, err := write.CheckRecords(ctx, t.state.DeletedSlot, func(record *repostate.SlotRecord) (bool, error) { return record.Slot == t.state.DeletedSlot, nil })
	if err == nil && verdict.IsAccepted() && t.state.DeletedSlot > write.GetObservedSlot() {
		return t.newRejection(repostate.Stale, "repository was deleted or renamed during the request")
	}
	return cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, verdict))
}

// checkRewrites fails if a slot that the client cannot have observed has deleted or rewritten the ref of one of sources, or has made its name
// select another ref. They were resolved on r.state, and so would have commits that the client did not mean. write is that of the request in r.
func (r *sourceRepository) checkRewrites(ctx context.Context, write *commit.Write, sources []*repostate.MergeSource) (repostate.Verdict, error) {
	r.refs = map[string]repostate.Ref{}
	for _, source := range sources {
		for _, name := range listCandidateRefs(r.state, source.Label) {
			r.refs[name] = repostate.Ref{}
		}
	}
	if err := r.readRefs(ctx, 0); err != nil {
		return repostate.Verdict{}, err
	}
	search := rewriteSearch{sourceRepository: r, isShadowing: map[string]bool{}, isCreated: map[string]bool{}, isSelectable: map[string]bool{}, shadowingRefs: map[string][]string{}}
	search.observedSlot = write.GetObservedSlot()
	var lastSlot uint64
	for _, source := range sources {
		candidates := listCandidateRefs(r.state, source.Label)
		if search.addCandidates(candidates, source.Ref); source.Ref == "" {
			continue
		}
		lastSlot = max(lastSlot, r.refs[source.Ref].Slot)
		if source.Ref != candidates[0] || lastSlot > search.observedSlot { // The state does not date the deletion of another candidate.
			lastSlot = r.state.Slot
		}
		if trimRevision(source.Label) == "" {
			// The state does not date the deletion of a former default branch, which may fall in a stall before the observed slot.
			search.usesHead, lastSlot = true, max(lastSlot, r.state.ConfiguredSlot, min(search.observedSlot, r.state.Slot))
		}
		isAbbreviation, err := r.isAbbreviatedID(ctx, trimRevision(source.Label))
		if err != nil {
			return repostate.Verdict{}, err
		}
		if isAbbreviation || slices.ContainsFunc(candidates, func(name string) bool { return name != source.Ref && !r.refs[name].ID.IsZero() }) {
			search.isShadowing[source.Ref] = true
		}
	}
	if search.usesHead && search.observedSlot < r.state.Slot {
		// Without an explicit default branch, a push that deletes it selects another.
		observed, err := r.Log.History.LoadPartialStateAt(ctx, search.observedSlot, func(repostate.RefView) {})
		if err != nil {
			return repostate.Verdict{}, err
		} else if observed.Head != r.state.Head {
			search.formerHead, lastSlot = observed.Head, r.state.Slot
		}
	}
	var changedRef string
	verdict, err := write.CheckLaterRecords(ctx, lastSlot, func(record *repostate.SlotRecord) (_ bool, err error) {
		changedRef, err = search.findChangedRef(ctx, record)
		return changedRef != "", err
	})
	if !verdict.IsAccepted() && changedRef != "" {
		verdict.Message = fmt.Sprintf("source %s was deleted, rewritten or replaced after the observed slot", changedRef)
	}
	return verdict, err
}

// isAbbreviatedID reports whether name would select an object if no ref had that name.
func (r *sourceRepository) isAbbreviatedID(ctx context.Context, name string) (bool, error) {
	digits := strings.ToLower(name)
	if len(digits) < odb.MinAbbreviationLength || strings.Trim(digits, "0123456789abcdef") != "" {
		return false, nil
	}
	ids, err := r.OpenObjects(r.state).ExpandAbbreviation(ctx, digits)
	return len(ids) > 0, err
}

// rewriteSearch finds the slots that give a source other commits. Its refs are all that the name of a source can select.
type rewriteSearch struct {
	*sourceRepository
	// isShadowing holds the selected refs whose name also matches another existing ref, or abbreviates an ID.
	isShadowing map[string]bool
	usesHead    bool
	// formerHead is the default branch at observedSlot, if a source is HEAD and another is now.
	formerHead   string
	observedSlot uint64
	// isSelectable holds the selected refs and those that would precede one. shadowingRefs maps each later candidate to the selected refs.
	isSelectable  map[string]bool
	shadowingRefs map[string][]string
	// isCreated holds the refs whose creation the search has passed.
	isCreated map[string]bool
}

func (s rewriteSearch) addCandidates(candidates []string, selected string) {
	selectedIndex := slices.Index(candidates, selected)
	for index, name := range candidates {
		if selectedIndex < 0 || index <= selectedIndex {
			s.isSelectable[name] = true
		} else {
			s.shadowingRefs[name] = append(s.shadowingRefs[name], selected)
		}
	}
}

// isChangedBy reports whether update, of one of s.refs, gives a source other commits. The deletion
// of a later candidate does so only together with the creation of the selected ref.
func (s rewriteSearch) isChangedBy(ctx context.Context, update *repostate.RefUpdate) (isChanged bool, _ error) {
	if update.New.IsZero() && !update.Old.IsZero() {
		for _, selected := range s.shadowingRefs[update.Name] {
			s.isShadowing[selected], isChanged = true, isChanged || s.isCreated[selected]
		}
	}
	if isChanged || !s.isSelectable[update.Name] {
		return isChanged, nil
	}
	s.isCreated[update.Name] = s.isCreated[update.Name] || update.Old.IsZero()
	isKept, err := s.keepsCommit(ctx, update, update.Old)
	return !isKept || s.pinsSources && update.Old != update.New || update.Old.IsZero() && s.isShadowing[update.Name], err
}

// findChangedRef returns one of s.refs that record deletes, updates by other than a fast-forward or creates in front of another, or "".
func (s rewriteSearch) findChangedRef(ctx context.Context, record *repostate.SlotRecord) (string, error) {
	formerHead, err := s.readFormerHead(ctx, record)
	if err != nil {
		return "", err
	}
	for _, decision := range record.Decisions {
		if !decision.Verdict.IsAccepted() {
			continue
		}
		if configure := decision.Operation.GetConfigure(); s.usesHead && configure != nil && configure.Head != "" {
			if previous, err := s.Log.History.LoadPartialStateAt(ctx, record.Slot-1, func(repostate.RefView) {}); err != nil || previous.Head != configure.Head {
				return "HEAD", ctx.Err()
			}
		}
		for index, push := 0, decision.Operation.Push; push != nil && index < len(push.Updates); index++ {
			update := &push.Updates[index]
			if update.Name == formerHead && update.New.IsZero() {
				return "HEAD", nil
			} else if _, isCandidate := s.refs[update.Name]; isCandidate {
				if isChanged, err := s.isChangedBy(ctx, update); err != nil || isChanged {
					return update.Name, err
				}
			}
		}
	}
	return "", nil
}

// readFormerHead returns the default branch whose deletion in record would change the source HEAD, or "".
// Of the slots up to observedSlot, any may be the first after the arrival, so each counts against the state before it.
func (s rewriteSearch) readFormerHead(ctx context.Context, record *repostate.SlotRecord) (string, error) {
	if !s.usesHead || record.Slot > s.observedSlot {
		return s.formerHead, nil
	}
	deletedBranch := findDeletedBranch(record)
	if deletedBranch == "" {
		return "", nil
	}
	previous, err := s.Log.History.LoadStateNearCheckpoint(ctx, record.Slot-1)
	if errors.Is(err, logstore.ErrNoNearCheckpoint) { // It may have been the default. The client is told to retry.
		return deletedBranch, nil
	} else if err != nil {
		return "", err
	}
	return previous.Head, nil
}

// findDeletedBranch returns one of the branches that record deletes, or "".
func findDeletedBranch(record *repostate.SlotRecord) string {
	for _, decision := range record.Decisions {
		if !decision.Verdict.IsAccepted() || decision.Operation.Push == nil {
			continue
		}
		for _, update := range decision.Operation.Push.Updates {
			if update.New.IsZero() && strings.HasPrefix(update.Name, "refs/heads/") {
				return update.Name
			}
		}
	}
	return ""
}
