// Package logwriter gets operations into the slots of a log. Submission.SubmitOperation stores an upload and
// waits for its verdict. Meanwhile a driver executes the actions of package commitpolicy: it lists
// the uploads of all instances, and proposeSlot decides them. Package repolog implements Log, and logguard Guard.
package logwriter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// MaxBurstBaseAge is the age up to which a head that a combiner wrote may be the base of an upload. The upload's window grows with the age.
const MaxBurstBaseAge roundTrips = 2 * cooperativeWindow

type roundTrips = commitpolicy.RoundTrips

// Options configures a Client. It has no defaults, and repolog.Options describes the fields.
type Options struct {
	Strategy                         Strategy
	Tuning                           *commitpolicy.Tuning
	ManifestInBodyOnly, IsShortLived bool
	Logger                           *slog.Logger
	ReadWallClock, GetStartTime      func() time.Time
	StoreClock                       *objstore.Clock
	OnResult                         func(reponame.Name, Result)
}

// Process holds the services that the reading and the writing side share.
type Process struct {
	// StartTask runs task in the background, with the lifetime of the process.
	StartTask  func(task func(context.Context))
	ReadRandom func(target []byte)
	DrawRandom func() uint64
	GetLatency func() commitpolicy.Latency
	// IsStoreOverloaded reports whether speculative reads should be omitted.
	IsStoreOverloaded func() bool
	Speed             *logruntime.SpeedMonitor
}

// Client holds what the Writers of one process share.
type Client struct {
	// unmeteredStore does not count toward Process.GetLatency: the delays of manifest reads are not those of the followers.
	unmeteredStore objstore.Store
	process        Process
	options        Options
	// uploadWrites and manifestReads wait while the store throttles them.
	uploadWrites, manifestReads objstore.Queue
	// verificationBytes enforces maxVerificationBytes.
	verificationBytes *semaphore.Weighted
	// largeManifestBytes is the size of the large manifests in the uploadQueues of all repositories.
	largeManifestBytes atomic.Int64
}

// NewClient returns a Client that reads the uploads of other instances from unmeteredStore.
func NewClient(unmeteredStore objstore.Store, process Process, options Options) *Client {
	return &Client{unmeteredStore: unmeteredStore, process: process, options: options, verificationBytes: semaphore.NewWeighted(maxVerificationBytes)}
}

// drawDuration returns a uniformly random duration from 0 to limit.
func (c *Client) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.process.DrawRandom() % uint64(limit+1))
}

func (c *Client) toRoundTrips(duration time.Duration) roundTrips {
	return roundTrips(duration) / roundTrips(c.process.GetLatency().GetRoundTrip())
}
