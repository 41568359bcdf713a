// Package clonepack lets the store carry the bulk of large clones. While a repository is
// cloned often, it keeps a plain git pack of its history or its tree in the bucket, and hands out
// short-lived URLs of it. See journal/packfile-uris.md.
package clonepack

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// DefaultMinRepositorySize is the default of Options.MinRepositorySize.
const DefaultMinRepositorySize = 16 << 20

const (
	// URLLifetime is the time that a client has to start its download.
	URLLifetime = 15 * time.Minute
	// PackLifetime bounds both the cost of a pack that is no longer used, and the history that it lacks.
	PackLifetime = 2 * time.Hour
	// A clone waits for a pack that is being written for as long as
	// minWriteRate, in bytes per second, would need, up to maxWaitTime.
	minWriteRate = 8 << 20
	maxWaitTime  = 20 * time.Second
	pollInterval = 500 * time.Millisecond
)

// URLSigner makes URLs with which anybody can read one object of the store.
type URLSigner interface {
	SignURL(ctx context.Context, key string, lifetime time.Duration) (string, error)
	GetScheme() string
}

// Options configures a Service. Store, Signer, Clock and Logger are required.
type Options struct {
	Store  objstore.Store
	Signer URLSigner
	Clock  *objstore.Clock
	Logger *slog.Logger
	// MinRepositorySize is the size of the live packs below which a repository gets no pack.
	MinRepositorySize int64
	SpoolDirectory    string
	// Budget admits the writes. Nil is unlimited.
	Budget *admission.Budget
}

// Service finds and writes the packs. It is safe for concurrent use.
type Service struct {
	options Options
	// writeContext is canceled by Close. writeMutex is held during a write, so an instance spools one pack at a time.
	writeContext context.Context
	cancelWrites context.CancelFunc
	writeMutex   sync.Mutex
	writes       sync.WaitGroup
	// runningChecks has the keys of the packs that this instance is checking.
	runningChecks sync.Map
}

// NewService returns a Service. It starts no goroutine.
func NewService(options Options) *Service {
	options.MinRepositorySize = cmp.Or(options.MinRepositorySize, DefaultMinRepositorySize)
	ctx, cancel := context.WithCancel(options.Budget.NewContext(trace.WithCause(context.Background(), trace.CauseClone), "", admission.Low))
	return &Service{options: options, writeContext: ctx, cancelWrites: cancel}
}

// Close cancels the writes and checks in progress and waits until they have returned. No FindOffer may be running.
func (s *Service) Close() {
	s.cancelWrites()
	s.writes.Wait()
}

func (s *Service) startWrite(clone Clone) {
	s.writes.Go(func() {
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		s.logFailure(s.writeContext, "write of a clone pack failed", clone, panicguard.Wrap(func() error { return s.writePack(s.writeContext, clone) })())
	})
}

// Clone is a request for Commits, which State has, by a client without objects.
type Clone struct {
	Scope
	Repository *repository.Repository
	State      *repostate.State
	Commits    []object.ID
	// Schemes holds the URL schemes that the client accepts.
	Schemes []string
	// Sleep waits for duration, during which the clone needs no memory.
	Sleep func(ctx context.Context, duration time.Duration) error
}

func (c Clone) getRepositorySize() (size int64) {
	for _, pack := range c.State.Packs {
		size += attachment.GetContentSize(pack)
	}
	return size
}

// Offer is a pack that holds the Scope.FindObjects of Tips.
type Offer struct {
	URL string
	// Checksum is the pack's trailer in hexadecimal.
	Checksum string
	Size     int64
	Tips     []object.ID
}

// FindOffer returns a pack for clone, or nil if the instance must send every object.
// It counts the clone, and may start to write a pack or wait for one. It logs its errors.
func (s *Service) FindOffer(ctx context.Context, clone Clone) *Offer {
	if !slices.Contains(clone.Schemes, s.options.Signer.GetScheme()) {
		return nil
	}
	offer, err := s.findOrAwaitOffer(ctx, clone)
	s.logFailure(ctx, "search for a clone pack failed", clone, err)
	return offer
}

func (s *Service) findOrAwaitOffer(ctx context.Context, clone Clone) (*Offer, error) {
	if isLarge, err := clone.reachesSize(ctx, s.options.MinRepositorySize); !isLarge {
		return nil, err
	}
	search := &packSearch{Service: s, clone: clone, isRejected: make(map[string]bool)}
	if offer, err := search.findOffer(ctx); offer != nil || err != nil {
		return offer, err
	}
	claimedAt, err := search.recordDemand(ctx)
	if err != nil {
		return nil, err
	}
	waitTime := min(maxWaitTime, time.Duration(1+clone.getRepositorySize()/minWriteRate)*time.Second)
	// The local clock bounds the wait, whatever the time of the claim.
	deadline := time.Now().Add(min(waitTime, claimedAt.Add(waitTime).Sub(s.options.Clock.ReadTime())))
	for time.Now().Before(deadline) {
		if err := clone.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
		if offer, err := search.findOffer(ctx); offer != nil || err != nil {
			return offer, err
		}
	}
	return nil, nil
}

func (s *Service) logFailure(ctx context.Context, message string, clone Clone, err error) {
	if err != nil && ctx.Err() == nil {
		s.options.Logger.WarnContext(ctx, message, "repository", clone.Repository.Name, "error", err)
	}
}
