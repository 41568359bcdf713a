package merge

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// target is the ref that a call merges into, in the newest state that the call has read.
type target struct {
	repo         *repository.Repository
	ingester     *ingest.Service
	refName      string
	actor        string
	isRefLimited bool

	state *repostate.State
	// ref is zero if state lacks it.
	ref repostate.Ref
}

func (t *target) setState(ctx context.Context, state *repostate.State) error {
	ref, err := t.repo.Log.GetRef(ctx, state, t.refName)
	if err == nil {
		t.state, t.ref = state, ref
	}
	return err
}

func (t *target) syncState(ctx context.Context) error {
	state, err := t.repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	return t.setState(ctx, state)
}

func (t *target) newRejection(code repostate.VerdictCode, format string, arguments ...any) error {
	return repoadmin.CheckVerdict(t.repo.Name, repostate.Verdict{Code: code, Ref: t.refName, Message: fmt.Sprintf(format, arguments...)})
}

// checkWritable rejects a request that cannot succeed. expectedID is zero if any value will do.
func (t *target) checkWritable(expectedID object.ID) error {
	switch {
	case t.state.Status == repostate.Frozen:
		return t.newRejection(repostate.Renamed, "repository is being renamed to %s", t.state.RenameTarget)
	case !strings.HasPrefix(t.refName, "refs/heads/"):
		return t.newRejection(repostate.Invalid, "ref is not a branch")
	case t.ref.ID.IsZero():
		return t.newRejection(repostate.NotFound, "ref does not exist")
	case !expectedID.IsZero() && expectedID != t.ref.ID:
		return t.newRejection(repostate.Stale, "ref is at %s, expected %s", t.ref.ID, expectedID)
	}
	return nil
}

// commitPush commits request if its refs have not changed since t.state, and returns the state after it.
func (t *target) commitPush(ctx context.Context, request ingest.Request) (*repostate.State, error) {
	request.Actor, request.IsRefLimited, request.RequiresRepository = t.actor, t.isRefLimited, true
	request.Format, request.ObservedSlot = t.state.Format, t.state.Slot
	result, err := t.ingester.Push(ctx, t.repo, request)
	if err != nil {
		return nil, err
	}
	return result.State, repoadmin.CheckVerdict(t.repo.Name, result.Verdict)
}

// runWithinBudget runs merges with memory reserved for them, and with a lower priority than pushes.
func (t *target) runWithinBudget(ctx context.Context, runMerges func(context.Context) error) error {
	ctx = admission.WithPriority(ctx, admission.Low)
	lease, err := admission.Reserve(ctx, admission.Memory, t.repo.EstimateReadMemory()+maxBatchSize)
	if err != nil {
		return err
	}
	defer lease.Release()
	return runMerges(ctx)
}

// commitRequests decides the first request, and as many further ones as fit in one push.
func (t *target) commitRequests(ctx context.Context, requests []*repostate.MergeRequest) ([]repostate.MergeOutcome, error) {
	var built *batch
	var encodedPack []byte
	err := t.runWithinBudget(ctx, func(ctx context.Context) (err error) {
		objects := t.repo.OpenObjects(t.state)
		objects.ReadAhead(ctx, t.state.GetHeadID())
		if built, err = buildBatch(ctx, objects, t.ref, requests); err == nil {
			encodedPack, err = built.stage.EncodePack(built.tip)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	update := repostate.RefUpdate{Name: t.refName, Old: t.ref.ID, New: built.tip}
	state, err := t.commitPush(ctx, ingest.Request{Updates: []repostate.RefUpdate{update}, Merges: &repostate.MergeBatch{Outcomes: built.outcomes}, Pack: bytes.NewReader(encodedPack)})
	if err != nil {
		return nil, err
	}
	t.state, t.ref = state, repostate.Ref{} // The call ends here, and reads only objects.
	return built.outcomes, nil
}
