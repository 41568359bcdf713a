package uploadpack

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

// getFetchCapability returns the features of the fetch command of protocol v2.
func (s *Service) getFetchCapability() string {
	const capability = "fetch=shallow wait-for-done filter"
	if s.options.ClonePacks == nil {
		return capability
	}
	return capability + " packfile-uris"
}

// addPackfileURIs refers a full clone to a pack in the store, if there is one and the client accepts its URL.
func (s *session) addPackfileURIs(ctx context.Context, fetch *fetch, request *requestV2) error {
	packs := s.service.options.ClonePacks
	if packs == nil || len(fetch.isCommon) > 0 || len(request.shallow) > 0 || request.limitsHistory() || request.hasFilter {
		return nil
	}
	clone := clonepack.Clone{
		Repository: fetch.repo, State: fetch.state, Commits: fetch.query.Wants.Commits, Schemes: request.uriSchemes, Sleep: s.sleepWithoutMemory,
	}
	if offer := packs.FindOffer(ctx, clone); offer != nil {
		request.offeredTips = offer.Tips
		s.addLine("packfile-uris")
		s.addLine(offer.Checksum, " ", offer.URL)
		s.addControlPacket(pktline.DelimiterPacket)
	}
	return s.reserveReadMemory(ctx, s.input.byteCount)
}

func (s *session) sleepWithoutMemory(ctx context.Context, duration time.Duration) error {
	s.reservation.Release()
	if !ctxtime.Sleep(ctx, duration) {
		return ctx.Err()
	}
	return s.reserveReadMemory(ctx, s.input.byteCount)
}

// removeOfferedObjects removes from objects those that the client downloads from the store.
// They cannot be delta bases, because git indexes the response before it starts that download.
func (f *fetch) removeOfferedObjects(ctx context.Context, snapshot *odb.Snapshot, objects *reach.Set) error {
	if len(f.request.offeredTips) == 0 {
		return nil
	}
	offered := reach.NewSet(snapshot)
	err := offered.AddHistory(ctx, f.request.offeredTips)
	objects.Subtract(offered)
	return err
}
