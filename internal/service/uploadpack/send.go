package uploadpack

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/service/clientio"
)

// maxClaimHoldTime bounds how long identical requests wait for the first write of their plan.
const maxClaimHoldTime = time.Second

// sendPack ends a response with the pack of fetch.
func (s *session) sendPack(ctx context.Context, fetch *fetch) error {
	ctx = s.markSmallBulk(ctx, fetch.request)
	// Cached state may lack a listed tag, which "git clone --single-branch", libgit2
	// and go-git silently drop if the pack lacks it: see journal/clone-results.md.
	if fetch.request.includesTags {
		if err := fetch.refreshState(ctx); err != nil {
			return err
		}
	}
	if err := fetch.inferOmittedShallow(ctx); err != nil {
		return err
	}
	if err := s.writePending(); err != nil {
		return err
	}
	if len(fetch.query.Wants.Commits) > 0 { // Otherwise a partial clone fetches missing objects.
		ctx = fetch.markBulkIfClone(ctx)
	}
	output := clientio.NewOutput(ctx, s.service.options.SpoolDirectory, s.output)
	channel := openPackChannel(output, fetch.request.packOptions, s.service.options.KeepaliveInterval)
	err := s.writePackWithinBudget(ctx, fetch, channel)
	s.reservation.Release()
	if err = fetch.explainPrunedUnshallow(ctx, err); err != nil {
		s.isErrorReported = true
		channel.writeError(describeError(err))
	}
	if err = cmp.Or(err, channel.closeChannel(), output.Drain()); err != nil {
		return err
	}
	return s.endResponse()
}

// writePack makes identical requests wait for the first write of a new plan too,
// because that computes and caches the checksum and the new deltas.
func (s *session) writePack(ctx context.Context, fetch *fetch, channel *packChannel) error {
	trace.StartPhase(ctx, trace.PhasePlan)
	candidateTags, err := fetch.loadCandidateTags(ctx)
	if err == nil && len(candidateTags) > maxRangeTagCount {
		err = s.reserveFullMemory(ctx, fetch.source)
	}
	if err != nil {
		return err
	}
	key, results := fetch.getResultKey(candidateTags), s.service.results
	plan, err := results.getPlan(ctx, key)
	if err != nil {
		return err
	}
	s.service.options.OnResultCacheLookup(plan != nil)
	if plan == nil {
		releaseClaim := sync.OnceFunc(func() { results.releaseClaim(key, plan) })
		defer releaseClaim()
		if plan, err = admitAndPlan(ctx, fetch); err != nil {
			return err
		}
		defer time.AfterFunc(maxClaimHoldTime, releaseClaim).Stop()
	}
	fetch.discardReadData() // The reservation for the write does not cover it, and a paused write has none.
	pauser := &slowClientPauser{session: s, plan: plan, channel: channel, retained: admission.NewRequestMeter(ctx)}
	defer pauser.close()
	if err := pauser.reserveWriteMemory(ctx); err != nil {
		return err
	}
	if plan.EstimateSize() >= minBulkResponseSize {
		ctx = fetch.markBulk(ctx)
	}
	return channel.writePack(ctx, plan, pauser)
}

func admitAndPlan(ctx context.Context, fetch *fetch) (*packgen.Plan, error) {
	turn, err := admission.Reserve(ctx, admission.Fetches, 1)
	if err != nil {
		return nil, err
	}
	defer turn.Release()
	return fetch.planPack(ctx)
}
