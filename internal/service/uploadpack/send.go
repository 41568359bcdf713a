package uploadpack

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

const (
	// maxUnqueuedPackSize is the size up to which a cached plan is sent without
	// admission, so that shallow clones do not queue behind full ones.
	maxUnqueuedPackSize = 16 << 20
	// maxWriteHoldTime bounds how long a slow client keeps other requests waiting.
	// A shorter time defeats admission on a saturated instance, where every write is slow.
	maxWriteHoldTime = time.Second
)

// sendPack ends a response with the pack of fetch.
func (s *session) sendPack(ctx context.Context, fetch *fetch) error {
	if s.needsFreshTags(fetch.request, len(fetch.query.Haves)) {
		if err := fetch.refreshState(ctx); err != nil {
			return err
		}
	}
	if err := s.writePending(); err != nil {
		return err
	}
	s.service.responseCount.Add(1)
	defer s.service.responseCount.Add(-1)
	channel := openPackChannel(yieldingWriter{s.output, &s.service.responseCount}, fetch.request.packOptions, s.service.options.KeepaliveInterval)
	err := s.service.writePack(ctx, fetch, channel)
	if err != nil {
		s.isErrorReported = true
		channel.writeError(describeError(err))
	}
	if closeErr := channel.closeChannel(); err != nil || closeErr != nil {
		return cmp.Or(err, closeErr)
	}
	return s.endResponse()
}

func (s *Service) writePack(ctx context.Context, fetch *fetch, channel *packChannel) error {
	trace.StartPhase(ctx, trace.PhasePlan)
	key := fetch.getResultKey()
	plan, err := s.results.getPlan(ctx, key)
	if err != nil {
		return err
	}
	s.options.OnResultCacheLookup(plan != nil)
	if plan == nil {
		return s.writeNewPack(ctx, fetch, key, channel)
	}
	if plan.EstimateSize() > maxUnqueuedPackSize {
		release, err := s.admitFetch(ctx, fetch)
		if err != nil {
			return err
		}
		defer release()
		defer time.AfterFunc(maxWriteHoldTime, release).Stop()
	}
	return channel.writePack(ctx, plan)
}

// writeNewPack plans and writes the pack of the claimed key. Identical requests
// wait for the first write too, because that computes and caches the checksum
// and the new deltas.
func (s *Service) writeNewPack(ctx context.Context, fetch *fetch, key resultKey, channel *packChannel) error {
	var plan *packgen.Plan
	releaseClaim := sync.OnceFunc(func() { s.results.releaseClaim(key, plan) })
	defer releaseClaim()
	release, err := s.admitFetch(ctx, fetch)
	if err != nil {
		return err
	}
	defer release()
	if plan, err = fetch.planPack(ctx); err != nil {
		return err
	}
	defer time.AfterFunc(maxWriteHoldTime, func() {
		release()
		releaseClaim()
	}).Stop()
	return channel.writePack(ctx, plan)
}

func (s *Service) admitFetch(ctx context.Context, fetch *fetch) (release func(), err error) {
	defer trace.StartWait(ctx, trace.PhaseQueue)()
	if release, err = s.options.Admit(ctx, string(fetch.repo.Name)); err != nil {
		return nil, &admissionError{cause: err}
	}
	return sync.OnceFunc(release), nil
}
