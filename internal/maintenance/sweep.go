package maintenance

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// lostClaimBackoff is the wait after a lost claim, as a multiple of the wasted time. Without
// it every loser would list every later page too, and slow the listings further.
const lostClaimBackoff = 10

// RunSweeps joins the shared sweep about once per interval, at random times, until ctx is canceled.
func (m *Maintainer) RunSweeps(ctx context.Context, policy Policy, interval time.Duration) {
	ctx = objstore.WithSweepPriority(ctx)
	for ctxtime.Sleep(ctx, interval/2+rand.N(interval)) {
		m.logFailure(ctx, "sweep failed", "", m.Sweep(ctx, policy, interval))
	}
}

// Sweep joins the sweep of the current interval, which all instances share: it
// claims pages of due/ and uploads/ until none is left, and collects the
// repositories there that have work due. It logs their errors.
func (m *Maintainer) Sweep(ctx context.Context, policy Policy, interval time.Duration) error {
	round := sweepRound{Maintainer: m, start: m.readTime().Truncate(interval), interval: interval}
	observer := Observer{OnReport: func(report Report, err error) { m.logFailure(ctx, "collection failed", report.Repository, err) }}
	for minPageIndex := uint64(0); ; {
		next, err := round.findNextPage(ctx)
		// The index decreases if a much later sweep has deleted this one's claims.
		if err != nil || next.cursor == endCursor || next.index < minPageIndex {
			return err
		}
		minPageIndex = next.index + 1
		start := time.Now()
		page, err := listSweepPage(ctx, m.options.Store, next.cursor, m.readTime())
		if err != nil {
			return err
		}
		if policy, err = m.resolvePolicy(ctx, policy); err != nil {
			return err
		}
		visits, err := round.selectVisits(ctx, page.visits, policy.Grace)
		if err != nil {
			return err
		}
		isClaimed, err := round.claimPage(ctx, next, page.nextCursor, len(visits))
		if err != nil || !isClaimed && round.hasEnded() { // The winner continues the round.
			return err
		}
		if !isClaimed {
			ctxtime.Sleep(ctx, min(lostClaimBackoff*time.Since(start), interval))
			continue
		}
		if err := m.collectVisits(ctx, visits, policy, observer); err != nil {
			return err
		}
		if page.nextCursor == endCursor {
			_, err := m.abortMultipartUploads(ctx, policy)
			return errors.Join(err, m.deleteDerivedKeys(ctx, keys.DerivedRoot, policy), round.deleteOldClaims(ctx))
		}
	}
}

// CollectActive collects every repository that has an upload or a due marker,
// without sharing the work, and returns the count of aborted multipart uploads.
// The result of each repository goes to observer.
func (m *Maintainer) CollectActive(ctx context.Context, policy Policy, observer Observer) (abortedUploadCount int, err error) {
	servers, err := m.loadServerPolicies(ctx)
	if err != nil {
		return 0, err
	}
	policy, defaults := servers.completeCommandPolicy(policy), servers.getDefaultPolicy()
	// Markers were written for the servers' periods, so shorter ones make any of them due.
	dueBefore := m.readTime()
	if policy.Grace < defaults.Grace || policy.Retention < defaults.Retention {
		dueBefore = dueBefore.AddDate(1000, 0, 0)
	}
	for cursor := startCursor; cursor != endCursor; {
		page, err := listSweepPage(ctx, m.options.Store, cursor, dueBefore)
		if err != nil {
			return 0, err
		}
		if err := m.collectVisits(ctx, page.visits, policy, observer); err != nil {
			return 0, err
		}
		cursor = page.nextCursor
	}
	if err := m.deleteDerivedKeys(ctx, keys.DerivedRoot, policy); err != nil {
		return 0, err
	}
	return m.abortMultipartUploads(ctx, policy)
}

// collectVisits passes the error of each repository to observer.
func (m *Maintainer) collectVisits(ctx context.Context, visits []visit, policy Policy, observer Observer) error {
	if len(visits) == 0 {
		return nil
	}
	links, err := m.prepareCollections(ctx)
	if err != nil {
		return err
	}
	m.stats.pendingRepositoryCount.Add(int64(len(visits)))
	var group errgroup.Group
	group.SetLimit(m.options.CollectionConcurrency)
	for _, visit := range visits {
		group.Go(func() error {
			defer m.stats.pendingRepositoryCount.Add(-1)
			if visit.isForDelivery {
				m.logFailure(ctx, "delivery failed", visit.name, panicguard.Wrap(func() error { return m.visitForDelivery(ctx, visit) })())
			} else {
				_, _ = m.collectRepository(ctx, visit, links, policy, observer) // The observer gets the result.
			}
			return nil
		})
	}
	return group.Wait()
}
