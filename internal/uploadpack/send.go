package uploadpack

import (
	"bytes"
	"context"
	"time"

	"github.com/veltrane/packlog/internal/odb"
)

const (
	// maxEagerResultSize is the size up to which a clone is cached on its first
	// request. Other packs must be requested twice: most never are.
	maxEagerResultSize = 8 << 20
	// maxStreamingAdmission bounds how long a slow client keeps others queued.
	maxStreamingAdmission = time.Second
)

// admissionError reports that Options.Admit refused a request.
type admissionError struct{ cause error }

func (e *admissionError) Error() string { return "upload-pack: " + e.cause.Error() }
func (e *admissionError) Unwrap() error { return e.cause }

// sendPack ends a response with the pack of fetch.
func (s *session) sendPack(ctx context.Context, fetch *fetch) error {
	if err := s.writePending(); err != nil {
		return err
	}
	channel := openPackChannel(s.output, fetch.request.packOptions, s.service.options.KeepaliveInterval)
	defer channel.stopKeepalive()
	s.writeError = channel.writeError
	if err := s.service.writePack(ctx, fetch, channel); err != nil {
		return err
	}
	s.writeError = s.writeErrorPacket
	return s.endResponse()
}

func (s *Service) writePack(ctx context.Context, fetch *fetch, channel *packChannel) error {
	cached, claim, err := s.results.getResult(ctx, fetch.getResultKey())
	if err != nil {
		return err
	}
	s.options.OnResultCacheLookup(claim == nil)
	if claim == nil {
		return channel.writeResult(cached)
	}
	defer claim.finishClaim()
	release, err := s.options.Admit(ctx, string(fetch.repo.Name))
	if err != nil {
		return &admissionError{cause: err}
	}
	defer release()
	plan, err := fetch.planPack(ctx)
	if err != nil {
		return err
	}
	if err := claim.cacheIfUseful(ctx, fetch, plan); err != nil {
		return err
	}
	claim.finishClaim()
	if claim.result.data != nil {
		release()
		return channel.writeResult(claim.result)
	}
	defer time.AfterFunc(maxStreamingAdmission, release).Stop()
	return channel.streamPack(ctx, plan)
}

// cacheIfUseful generates the pack into c.result if another request is likely to use it.
func (c *claim) cacheIfUseful(ctx context.Context, fetch *fetch, plan *odb.PackPlan) error {
	size := plan.EstimateSize()
	if c.result.isOversized || size > c.cache.maxResultSize {
		c.result.isOversized = true
		return nil
	}
	isSmallClone := size <= maxEagerResultSize && len(fetch.query.Haves) == 0 && len(fetch.query.Wants.Commits) > 0
	if !isSmallClone && !c.checkRepeated() {
		return nil
	}
	buffer := bytes.NewBuffer(make([]byte, 0, size+size/64+bytes.MinRead))
	if err := newPackChannel(buffer, fetch.request.packOptions).writeData(ctx, plan); err != nil {
		return err
	}
	c.result = result{data: buffer.Bytes(), objectCount: plan.ObjectCount()}
	return nil
}
