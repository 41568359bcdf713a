package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// Each copy of a keyed request runs by itself. The log accepts the outcome of one, and every other answers with that. See journal/merge-keys.md.

// errDecidedByCopy ends the wait of a request whose key has a repostate.MergeAnswer.
var errDecidedByCopy = errors.New("a concurrent copy of the request has been decided")

// decideOnce is decideRequest for a keyed request. It returns the outcome that the log holds for the key, and gives c.resolved its sources.
func (c *call) decideOnce(ctx context.Context) (slotOutcome, error) {
	if first, err := c.findFirstOutcome(ctx); err != nil || first != nil {
		return c.adoptOutcome(first, err)
	}
	if err := c.checkNoVersion3Key(ctx); err != nil {
		return slotOutcome{}, err
	}
	if err := c.target.admitRequestKey(ctx); err != nil {
		return slotOutcome{}, err
	}
	outcome, err := c.decideRequest(ctx)
	if err == nil && outcome.isUnlogged {
		answer := &repostate.MergeAnswer{Key: c.request.ID, Outcome: &outcome.MergeOutcome, BasisSlot: outcome.basisSlot}
		if err = c.target.commitAnswer(ctx, answer, c.history.startSlot); !getRefusal(err).IsAccepted() { // That rejection is not the answer to the call.
			err = markOutcomeUnknown(err)
		}
	}
	if err != nil && c.target.syncState(ctx) == nil { // A concurrent copy may have caused err.
		if first, findErr := c.findFirstOutcome(ctx); findErr != nil || first != nil {
			return c.adoptOutcome(first, findErr)
		}
	}
	return c.adoptOutcome(&outcome, err)
}

// findFirstOutcome returns the outcome of an earlier copy in the target's state, or nil. It fails if the ref may have lost that.
func (c *call) findFirstOutcome(ctx context.Context) (*slotOutcome, error) {
	record, err := c.write.FindKeyedVerdict(ctx, c.target.state)
	if err != nil || record == nil {
		return nil, err
	}
	if err := c.target.confirmAccess(ctx, c.resolved); err != nil {
		return nil, err
	}
	first := findOutcomeInRecord(record, c.resolved.ID)
	if first == nil { // An erasure has replaced the record.
		return nil, commit.ErrChangedAgain
	} else if !first.Refusal.IsAccepted() {
		return first, nil
	}
	if err := c.history.readMissingSlots(ctx, first.ObservedSlot); err != nil {
		return nil, markOutcomeUnknown(err)
	}
	if c.history.isObsolete(repostate.MergeRequestHeader{ObservedSlot: first.ObservedSlot}) {
		return nil, commit.ErrChangedAgain
	}
	return first, nil
}

// findOutcomeInRecord returns the outcome of the keyed request with id, or nil.
func findOutcomeInRecord(record *repostate.SlotRecord, id repostate.MergeRequestID) *slotOutcome {
	switch operation := record.FindKeyedOperation(id.GetKey()); {
	case operation != nil && operation.Merges != nil:
		index := slices.IndexFunc(operation.Merges.Outcomes, func(outcome repostate.MergeOutcome) bool { return outcome.RequestID == id })
		return &slotOutcome{MergeOutcome: operation.Merges.Outcomes[index], slot: record.Slot, basisSlot: operation.GetObservedSlot()}
	case operation != nil && operation.MergeAnswer != nil && operation.MergeAnswer.Outcome != nil:
		answer := operation.MergeAnswer
		return &slotOutcome{MergeOutcome: *answer.Outcome, slot: answer.BasisSlot, basisSlot: answer.BasisSlot}
	}
	return nil
}

// adoptOutcome gives c.resolved the sources of outcome, since the copy that was decided may have resolved others. It returns a non-nil err unchanged.
func (c *call) adoptOutcome(outcome *slotOutcome, err error) (slotOutcome, error) {
	if err != nil {
		return slotOutcome{}, err
	}
	if outcome.Refusal.IsAccepted() && len(outcome.Sources) != len(c.request.Sources) { // Two requests share a key by a collision of hashes.
		return slotOutcome{}, commit.ErrChangedAgain
	}
	c.resolved.ObservedSlot, c.resolved.Sources = outcome.ObservedSlot, make([]repostate.MergeSource, len(outcome.Sources))
	for index, source := range outcome.Sources {
		details := repostate.MergeSourceDetails{Ref: source.Ref}
		c.resolved.Sources[index] = repostate.MergeSource{Label: c.request.Sources[index].Revision, Commit: source.Commit, MergeSourceDetails: details}
	}
	return *outcome, authorizeDeletions(c.resolved.Sources, c.request.AuthorizeDeletion)
}

// checkNoVersion3Key refuses the copy of a request that an earlier release has received. That release
// refuses a log of format version 4, so none of its keys is valid once a key of this version has expired.
func (c *call) checkNoVersion3Key(ctx context.Context) error {
	if c.target.state.RecordHorizons.RequestKeys != 0 {
		return nil
	}
	key := keys.GetDerivedKey(c.target.repo.Name, keys.Version3MergeKey, fmt.Sprintf("%016x", uint64(c.request.ID)))
	_, err := c.target.store.Get(ctx, key, objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	}
	return cmp.Or(err, markOutcomeUnknown(errors.New("a request with this idempotency key arrived before the upgrade; read the branch, and use a new key")))
}

// commitAnswer is rejected with the code Superseded if a slot after observedSlot has decided answer.Key.
func (t *target) commitAnswer(ctx context.Context, answer *repostate.MergeAnswer, observedSlot uint64) error {
	write := t.repo.Committer.StartWrite(ctx, commit.Request{Actor: t.actor, Precondition: commit.AtSlot(observedSlot), CheckAccess: t.checkAccess})
	result, err := write.CommitOperation(ctx, repostate.Operation{ValidatedAt: t.state.Slot, MergeAnswer: answer})
	return cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, result.Verdict))
}
