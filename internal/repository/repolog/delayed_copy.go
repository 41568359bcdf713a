package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ReplayDelayedRequest takes a request with a nonzero id that failed with ErrUnorderedChange. It returns the result of an
// earlier copy, or else that error as an unknown outcome. It writes nothing, so that a retry with id can be applied.
func (l *Log) ReplayDelayedRequest(ctx context.Context, actor string, id repostate.RequestID) (Result, error) {
	state, err := l.ReadState(ctx, Fresh)
	if err != nil {
		return Result{}, markOutcomeUnknown(err)
	}
	operation := repostate.Operation{Actor: actor, RequestID: id, Refusal: repostate.NewRefusal(repostate.Verdict{Code: repostate.Invalid}, nil)}
	result, err := l.NewObservation(state.Slot).replayEarlierCopy(ctx, state, &operation)
	if errors.Is(err, errNoEarlierCopy) {
		return Result{}, markOutcomeUnknown(ErrUnorderedChange)
	}
	return result, err
}
