// Package sweep finds the repositories that have work due, and divides them among the instances.
package sweep

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// Sweeper runs the sweeps of one process. It is safe for concurrent use.
type Sweeper struct {
	*job.Environment
	collector *collection.Collector
	compactor *compaction.Compactor
	// nonce tells this process's claims from those of others.
	nonce uint64
}

// NewSweeper returns a Sweeper that passes repositories to collector, and the backlogs that other instances find to compactor.
func NewSweeper(collector *collection.Collector, compactor *compaction.Compactor) *Sweeper {
	return &Sweeper{collector.Environment, collector, compactor, rand.Uint64()}
}

// lostClaimBackoff is the wait after a lost claim, as a multiple of the wasted time. Without
// it every loser would list every later page too, and slow the listings further.
const lostClaimBackoff = 10

// RunSweeps joins the shared sweep of each interval, at a random time, until ctx is canceled.
func (s *Sweeper) RunSweeps(ctx context.Context, policy job.Policy, interval time.Duration) {
	ctx = objstore.WithSweepPriority(trace.WithCause(ctx, trace.CauseCollection))
	// If every clock is behind at start-up, only the earlier sweeps show it.
	if starts, _ := s.listSweepStarts(ctx); len(starts) > 0 { // The first sweep reports a persistent error.
		s.Clock.ObservePastTime(starts[len(starts)-1])
	}
	for delay := interval/2 + rand.N(interval); ctxtime.Sleep(ctx, delay); {
		nextStart := s.Clock.ReadTime().Truncate(interval).Add(interval)
		// A slow instance joins last, so it gets a page only if no other has joined or the sweep is overdue.
		if s.IsSlow != nil && s.IsSlow() && !ctxtime.Sleep(ctx, min(nextStart.Sub(s.Clock.ReadTime()), interval)-interval/10) {
			return
		}
		s.LogFailure(ctx, "sweep failed", "", s.Sweep(ctx, policy, interval))
		// The last tenth of the interval is left for a late timer. A step of the clock delays the next sweep by at most one interval.
		delay = min(nextStart.Sub(s.Clock.ReadTime()), interval) + rand.N(interval-interval/10)
	}
}

// Sweep joins the sweep of the current interval, which all instances share: it
// claims pages of due/ and uploads/ until none is left, and collects the
// repositories there that have work due. It logs their errors.
func (s *Sweeper) Sweep(ctx context.Context, policy job.Policy, interval time.Duration) error {
	round := sweepRound{Sweeper: s, start: s.Clock.ReadTime().Truncate(interval), interval: interval, followedNotices: map[string]bool{}}
	observer := job.Observer{
		OnReport: func(report job.Report, err error) { s.LogFailure(ctx, "collection failed", report.Repository, err) },
		OnBacklog: func(name reponame.Name) {
			s.LogFailure(ctx, "storing a backlog notice failed", name, round.putBacklogNotice(ctx, name))
		},
	}
	for minPageIndex := uint64(0); ; {
		next, err := round.findNextPage(ctx)
		// The index decreases if a much later sweep has deleted this one's claims.
		if err != nil || next.cursor == endCursor || next.index < minPageIndex {
			return err
		}
		minPageIndex = next.index + 1
		start := time.Now()
		page, err := listSweepPage(ctx, s.Store, next.cursor, s.Clock.ReadTime())
		if err != nil {
			return err
		}
		if policy, err = s.ResolvePolicy(ctx, policy); err != nil {
			return err
		}
		visits, err := round.selectVisits(ctx, page.visits, policy.Grace)
		if err != nil {
			return err
		}
		pageTime := time.Duration(len(visits)) * time.Second / time.Duration(cmp.Or(policy.SweepRate, job.DefaultSweepRate))
		isClaimed, err := round.claimPage(ctx, next, page.nextCursor, pageTime)
		if err != nil || !isClaimed && round.hasEnded() { // The winner continues the round.
			return err
		}
		if !isClaimed {
			ctxtime.Sleep(ctx, min(lostClaimBackoff*time.Since(start), interval))
			continue
		}
		if err := s.collectVisits(ctx, visits, policy, observer); err != nil {
			return err
		}
		if page.nextCursor == endCursor {
			_, err := s.collector.AbortMultipartUploads(ctx, policy)
			return errors.Join(err, s.deleteExpiredKeys(ctx, policy), round.deleteOldClaims(ctx))
		}
	}
}

// CollectActive collects every repository that has an upload or a due marker,
// without sharing the work, and returns the count of aborted multipart uploads.
// The result of each repository goes to observer.
func (s *Sweeper) CollectActive(ctx context.Context, policy job.Policy, observer job.Observer) (abortedUploadCount int, err error) {
	servers, err := s.LoadServerPolicies(ctx)
	if err != nil {
		return 0, err
	}
	policy, defaults := servers.CompleteCommandPolicy(policy), servers.GetDefaultPolicy()
	// Markers were written for the servers' periods, so shorter ones make any of them due.
	dueBefore, start := s.Clock.ReadTime(), s.Clock.ReadTime().Add(-objstore.MaxClockSkew)
	if policy.Grace < defaults.Grace || policy.Retention < defaults.Retention {
		dueBefore = dueBefore.AddDate(1000, 0, 0)
	}
	isVisited := make(map[reponame.Name]bool)
	for cursor := startCursor; cursor != endCursor; {
		page, err := listSweepPage(ctx, s.Store, cursor, dueBefore)
		if err != nil {
			return 0, err
		}
		// A visit writes a marker after the cursor, which dueBefore may make due too.
		page.visits = slices.DeleteFunc(page.visits, func(v visit) bool { return isVisited[v.Name] && v.newestUpload.IsZero() && v.oldestMarker.After(start) })
		for _, visit := range page.visits {
			isVisited[visit.Name] = true
		}
		if err := s.collectVisits(ctx, page.visits, policy, observer); err != nil {
			return 0, err
		}
		cursor = page.nextCursor
	}
	if err := s.deleteExpiredKeys(ctx, policy); err != nil {
		return 0, err
	}
	return s.collector.AbortMultipartUploads(ctx, policy)
}

// deleteExpiredKeys deletes the keys of the whole bucket that no state refers to.
func (s *Sweeper) deleteExpiredKeys(ctx context.Context, policy job.Policy) error {
	if err := s.collector.DeleteDerivedKeys(ctx, keys.RatesRoot, policy); err != nil && ctx.Err() == nil { // They hold no data of a repository.
		s.Logger.WarnContext(ctx, "expired tickets of write rates may remain", "error", err)
	}
	return s.collector.DeleteDerivedKeys(ctx, keys.DerivedRoot, policy)
}

// collectVisits passes the error of each repository to observer.
func (s *Sweeper) collectVisits(ctx context.Context, visits []visit, policy job.Policy, observer job.Observer) error {
	if len(visits) == 0 {
		return nil
	}
	links, err := s.collector.PrepareCollections(ctx)
	if err != nil {
		return err
	}
	s.Counters.PendingRepositoryCount.Add(int64(len(visits)))
	var group errgroup.Group
	group.SetLimit(s.CollectionConcurrency)
	for _, visit := range visits {
		group.Go(func() error {
			defer s.Counters.PendingRepositoryCount.Add(-1)
			if visit.isForDelivery {
				s.LogFailure(ctx, "delivery failed", visit.Name, panicguard.Wrap(func() error { return s.visitForDelivery(ctx, visit) })())
			} else if !s.isVisitObsolete(ctx, visit) {
				_, _ = s.collector.CollectRepository(ctx, visit.Target, links, policy, observer) // The observer gets the result.
			}
			return nil
		})
	}
	return group.Wait()
}
