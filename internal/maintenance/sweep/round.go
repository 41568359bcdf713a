package sweep

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// keptSweepCount is the number of intervals for which a sweep's claims stay.
const keptSweepCount = 8

// sweepRound is the sweep of one interval. Instances divide it by creating
// numbered claims, each of which holds the cursor of the next page. Nobody
// waits on a claim: the page of a crashed instance is part of the next sweep.
type sweepRound struct {
	*Sweeper
	start    time.Time
	interval time.Duration
	// followedNotices holds the keys of the backlog notices that this instance has read.
	followedNotices map[string]bool
}

// unclaimedPage is the start of a page. previousClaimAt is read from the store's clock, and is zero for the first page.
type unclaimedPage struct {
	index           uint64
	cursor          string
	previousClaimAt time.Time
}

func (r sweepRound) hasEnded() bool { return r.Clock.ReadTime().Sub(r.start) >= r.interval }

// findNextPage returns the first unclaimed page. It also follows the backlog notices, which precede the claims.
func (r sweepRound) findNextPage(ctx context.Context) (unclaimedPage, error) {
	query := objstore.ListQuery{Prefix: keys.GetSweepPrefix(r.start), MaxKeys: 1}
	for info, err := range objstore.ListAll(ctx, r.Store, query) {
		if err != nil {
			return unclaimedPage{}, err
		}
		if keys.IsBacklogNoticeKey(info.Key) {
			if !r.followedNotices[info.Key] {
				r.followedNotices[info.Key] = true
				r.followBacklogNotice(ctx, info.Key)
			}
			continue
		}
		data, err := r.Store.Get(ctx, info.Key, objstore.Range{})
		if errors.Is(err, objstore.ErrNotFound) {
			return unclaimedPage{cursor: endCursor}, nil // A much later sweep has deleted this one's claims.
		} else if err != nil {
			return unclaimedPage{}, err
		}
		claim, err := decodeClaim(data)
		if err != nil {
			return unclaimedPage{}, fmt.Errorf("%s: %w", info.Key, err)
		}
		return unclaimedPage{claim.pageIndex + 1, claim.nextCursor, info.ModifiedAt}, nil
	}
	return unclaimedPage{cursor: startCursor}, nil
}

// claimPage reports whether this process is the one that collects the page. It first waits
// until pageTime after the previous claim. See journal/store-overload.md.
func (r sweepRound) claimPage(ctx context.Context, page unclaimedPage, nextCursor string, pageTime time.Duration) (bool, error) {
	if delay := page.previousClaimAt.Add(pageTime).Sub(r.Clock.ReadTime()); delay > 0 && !ctxtime.Sleep(ctx, min(delay, pageTime)) {
		return false, context.Cause(ctx)
	}
	key := keys.GetSweepClaimKey(r.start, page.index)
	data := sweepClaim{nonce: r.nonce, pageIndex: page.index, nextCursor: nextCursor}.encode()
	isStored, err := objstore.CreateOrCompare(ctx, r.Store, key, data)
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return isStored, err
}

// selectVisits returns the visits whose turn it is in this round, and
// those whose repositories became quiet, or may have new events, after the latest sweeps that ran.
func (r sweepRound) selectVisits(ctx context.Context, visits []visit, grace time.Duration) (selected []visit, _ error) {
	roundIndex := r.start.UnixNano() / int64(r.interval)
	getCoveredTime := sync.OnceValues(func() (time.Time, error) { return r.findCoveredTime(ctx) })
	for _, visit := range visits {
		sendsEvents := r.Deliverer != nil && r.Deliverer.SendsEvents(ctx, visit.Name)
		period := visit.getPeriod(grace, r.interval, r.Clock.ReadTime())
		isSelected := period != 0 && (roundIndex+int64(crc32.ChecksumIEEE([]byte(visit.Name))))%period == 0
		if isQuiet := job.HasElapsed(grace, visit.newestUpload, r.Clock.ReadTime()); !isSelected && (isQuiet || sendsEvents) {
			coveredTime, err := getCoveredTime()
			if err != nil {
				return nil, err
			}
			isSelected = isQuiet && visit.newestUpload.Add(grace).After(coveredTime)
			visit.isForDelivery = !isSelected && sendsEvents && visit.mayHaveNewEvents(coveredTime)
		}
		if visit.NextSweepAt = r.start.Add(r.interval); isSelected || visit.isForDelivery {
			selected = append(selected, visit)
		}
	}
	// Overlapping sweeps must not visit the same repositories at the same time. Also, a receiver
	// that times out gets only the first messages of a sweep, which must not always be the same.
	rand.New(rand.NewPCG(uint64(roundIndex), 0)).Shuffle(len(selected), func(left, right int) { selected[left], selected[right] = selected[right], selected[left] })
	return selected, nil
}

// findCoveredTime returns the start of the second last sweep before this one, or the zero time. A repository
// that was quiet by then has been visited, even if an instance crashed in one of the two sweeps.
func (r sweepRound) findCoveredTime(ctx context.Context) (time.Time, error) {
	starts, err := r.listSweepStarts(ctx)
	starts = slices.DeleteFunc(starts, func(start time.Time) bool { return !start.Before(r.start.Truncate(time.Millisecond)) })
	if len(starts) < 2 {
		return time.Time{}, err
	}
	return starts[len(starts)-2], nil
}

// listSweepStarts returns the start of each sweep that has claims, oldest first.
func (s *Sweeper) listSweepStarts(ctx context.Context) (starts []time.Time, _ error) {
	for page, err := range objstore.ListPages(ctx, s.Store, objstore.ListQuery{Prefix: keys.SweepsRoot, GroupByDirectory: true}) {
		if err != nil {
			return nil, err
		}
		for _, directory := range page.Directories {
			if start, ok := keys.ParseSweepPrefix(directory); ok {
				starts = append(starts, start)
			}
		}
	}
	return starts, nil
}

func (r sweepRound) deleteOldClaims(ctx context.Context) error {
	firstKept := keys.GetSweepPrefix(r.start.Add(-keptSweepCount * r.interval))
	var storeKeys []string
	for info, err := range objstore.ListAll(ctx, r.Store, objstore.ListQuery{Prefix: keys.SweepsRoot}) {
		if err != nil {
			return err
		}
		if info.Key >= firstKept {
			break
		}
		if keys.IsSweepClaimKey(info.Key) || keys.IsBacklogNoticeKey(info.Key) {
			storeKeys = append(storeKeys, info.Key)
		}
	}
	return r.Store.Delete(ctx, storeKeys...)
}
