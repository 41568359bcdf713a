// Package uploadpack serves git's fetch protocol, versions 0, 1 and 2, over
// any transport.
//
// It keeps nothing between the requests of a stateless client, so each may
// reach a different instance. Ref listings and the fetches of a stateful client come from fresh
// state. A stateless fetch uses one since Request.AuthorizedSince, unless that lacks what it names.
package uploadpack

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

// The defaults of Options.
const (
	DefaultResultCacheBytes    = 128 << 20
	DefaultMaxNegotiationBytes = 64 << 20
)

// Options configures a Service. Only Refs is required.
type Options struct {
	Refs *advertise.Cache
	// ClonePacks, if not nil, enables packfile URIs.
	ClonePacks *clonepack.Service
	// ResultCacheBytes limits the memory for the pack plans that identical requests share.
	ResultCacheBytes int64
	// MaxNegotiationBytes limits what a client may send for one fetch or ls-refs.
	MaxNegotiationBytes int64
	KeepaliveInterval   time.Duration
	// SpoolDirectory holds large requests, and responses to slow clients; empty selects os.TempDir.
	SpoolDirectory string
	// OnResultCacheLookup is called once for each pack that is sent.
	OnResultCacheLookup func(isHit bool)
}

// Request holds what the transport knows about a client.
type Request struct {
	Version protocol.Version
	// AuthorizedSince is that of repolog.Cursor.
	AuthorizedSince time.Time
	// EnableGzip is nil unless the client accepts a gzip response. It is called
	// before the first byte of one.
	EnableGzip func()
	// OpenRenameTarget, if set, returns the repository that a renamed one has
	// become, or nil if the client may not read it.
	OpenRenameTarget func(reponame.Name) *repository.Repository
}

// Service implements git-upload-pack. It is safe for concurrent use.
type Service struct {
	options       Options
	results       *resultCache
	retainedPlans retainedPlans
}

// NewService returns a Service.
func NewService(options Options) *Service {
	options.ResultCacheBytes = cmp.Or(options.ResultCacheBytes, DefaultResultCacheBytes)
	options.MaxNegotiationBytes = cmp.Or(options.MaxNegotiationBytes, DefaultMaxNegotiationBytes)
	options.KeepaliveInterval = cmp.Or(options.KeepaliveInterval, protocol.DefaultKeepaliveInterval)
	if options.OnResultCacheLookup == nil {
		options.OnResultCacheLookup = func(bool) {}
	}
	return &Service{options: options, results: newResultCache(options.ResultCacheBytes)}
}

// Advertise writes the response to smart HTTP's GET info/refs. It writes
// nothing if it cannot read the repository.
func (s *Service) Advertise(ctx context.Context, repo *repository.Repository, request Request, output io.Writer) error {
	session := s.newSession(repo, request, output)
	session.isStateless = true
	return session.writeAdvertisement(ctx)
}

// ServeStateless answers one request of smart HTTP. It reports an error to the
// client too, except an overload before the response has started.
func (s *Service) ServeStateless(ctx context.Context, repo *repository.Repository, request Request, input io.Reader, output io.Writer) error {
	session := s.newSession(repo, request, output)
	session.isStateless = true
	err := session.serveRequests(ctx, input)
	if errors.Is(err, admission.ErrOverloaded) {
		return err
	}
	return session.reportError(err)
}

// ServeStateful writes the advertisement and answers requests until the client
// ends the conversation. It reports an error to the client too, except that it
// writes nothing for a repository that does not exist at the start.
func (s *Service) ServeStateful(ctx context.Context, repo *repository.Repository, request Request, input io.Reader, output io.Writer) error {
	session := s.newSession(repo, Request{Version: request.Version, OpenRenameTarget: request.OpenRenameTarget}, output)
	err := session.writeAdvertisement(ctx)
	if errors.Is(err, repository.ErrNotFound) {
		return err
	}
	if err == nil {
		err = session.serveRequests(ctx, input)
	}
	return session.reportError(err)
}
