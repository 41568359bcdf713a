package uploadpack

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/trace"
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

// addPackfileURIs refers a clone to a pack in the store, if there is one and the client accepts its URL.
func (s *session) addPackfileURIs(ctx context.Context, fetch *fetch, request *requestV2) error {
	packs := s.service.options.ClonePacks
	if packs == nil || len(request.uriSchemes) == 0 || len(fetch.isCommon) > 0 || len(request.shallow) > 0 || len(fetch.query.Wants.Commits) == 0 ||
		request.hasFilter && !request.filter.OmitsOnlyAllBlobs() {
		return nil
	}
	clone := clonepack.Clone{
		Scope:      request.getCloneScope(),
		Repository: fetch.repo, State: fetch.state, Commits: fetch.query.Wants.Commits, Schemes: request.uriSchemes, Sleep: s.sleepWithoutMemory,
	}
	stopKeepalive := s.startPackfileURIsKeepalive()
	defer stopKeepalive()
	offer := packs.FindOffer(ctx, clone)
	err := s.reserveReadMemory(ctx, s.input.byteCount)
	sentByteCount := stopKeepalive()
	if sentByteCount == 0 && (offer == nil || err != nil) {
		return err
	}
	s.pending = append(s.pending, packfileURIsHeader[sentByteCount:]...)
	if err != nil { // It is too late for an HTTP status.
		err = s.reportError(cmp.Or(s.writePending(), err))
		s.isErrorReported = true
		return err
	}
	if offer != nil {
		request.offeredTips = offer.Tips
		trace.AddAttributes(ctx, slog.Int64("offloaded_bytes", offer.Size))
		s.addLine(offer.Checksum, " ", offer.URL)
	}
	s.addControlPacket(pktline.DelimiterPacket)
	return nil
}

func (r *fetchRequest) getCloneScope() clonepack.Scope {
	return clonepack.Scope{IsShallow: r.limitsHistory(), OmitsBlobs: r.hasFilter}
}

var packfileURIsHeader = pktline.AppendLine(nil, "packfile-uris")

// startPackfileURIsKeepalive sends one byte of packfileURIsHeader per interval: the protocol has no
// keepalive packet before the pack. That section may be empty.
func (s *session) startPackfileURIsKeepalive() (stop func() (sentByteCount int)) {
	sentByteCount := 0
	stopTimer := protocol.StartKeepalive(s.service.options.KeepaliveInterval, func() error {
		if sentByteCount == 0 && len(s.pending) > 0 { // The section shallow-info comes first.
			if err := s.writePending(); err != nil {
				return err
			}
		}
		count, err := s.output.Write(packfileURIsHeader[sentByteCount:min(sentByteCount+1, len(packfileURIsHeader))])
		sentByteCount += count
		if err != nil {
			return err
		}
		return protocol.FlushOutput(s.output)
	})
	return func() int {
		stopTimer()
		return sentByteCount
	}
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
func (f *fetch) removeOfferedObjects(ctx context.Context, view *odb.View, objects *reach.Set) error {
	if len(f.request.offeredTips) == 0 {
		return nil
	}
	offered, err := f.request.getCloneScope().FindObjects(ctx, view, f.request.offeredTips)
	if objects.Subtract(offered); err != nil || !f.request.hasFilter {
		return err
	}
	return objects.Add(ctx, f.query.Wants.Blobs...) // offered may have blobs, but a blobless pack has none.
}
