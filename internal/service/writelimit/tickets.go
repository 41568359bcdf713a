package writelimit

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const (
	// maxCandidateCount keeps the tickets among which concurrent claims choose within about one page of a listing.
	maxCandidateCount = 500
	// claimTimeout bounds the store requests of one attempt.
	claimTimeout = 3 * time.Second
)

// ticketSeries divides time into periods. Each has one ticket, a key that only one request of all instances can create.
// See journal/bugs/write-rate-counts-per-instance.md.
type ticketSeries struct {
	store  objstore.Store
	clock  *objstore.Clock
	prefix string
	period time.Duration
	// candidateCount is the number of the oldest free tickets among which a claim chooses at random, so that concurrent ones rarely collide.
	candidateCount int64
	// cursor is the oldest ticket that may be free.
	cursor atomic.Int64
}

func newTicketSeries(store objstore.Store, clock *objstore.Clock, policy Policy, kind string) *ticketSeries {
	limit := policy.MaxWritesPerMinute
	return &ticketSeries{
		store: store, clock: clock, prefix: keys.GetRatePrefix(policy.Subject, limit, kind),
		period: max(time.Minute/time.Duration(limit), 1), candidateCount: min(limit/2+1, maxCandidateCount),
	}
}

func (s *ticketSeries) getTicket(instant time.Time) int64 {
	return instant.UnixNano() / int64(s.period)
}

func (s *ticketSeries) getStartTime(ticket int64) time.Time {
	return time.Unix(0, ticket*int64(s.period))
}

// claimTicket claims a ticket whose period starts after start, and not after end, and returns the start of that period.
// If none is free, it returns the start of the next period.
func (s *ticketSeries) claimTicket(ctx context.Context, start, end time.Time) (_ time.Time, isClaimed bool, err error) {
	first, last := s.getTicket(start)+1, s.getTicket(end)
	if cursor := s.cursor.Load(); cursor <= last+1 {
		first = max(first, cursor)
	} else { // It precedes a backward step of the clock.
		s.cursor.CompareAndSwap(cursor, 0)
	}
	for candidates := s.appendCandidates(nil, first, last); len(candidates) > 0; {
		ticket := candidates[mathrand.N(len(candidates))]
		attemptCtx, cancel := context.WithTimeout(ctx, claimTimeout)
		isClaimed, err = objstore.CreateOrCompare(attemptCtx, s.store, keys.GetRateKey(s.prefix, ticket), []byte(rand.Text()))
		if err == nil && !isClaimed {
			candidates, err = s.listCandidates(attemptCtx, candidates[0], last)
			if slices.Contains(candidates, ticket) { // The loop would not end.
				err = fmt.Errorf("the listing of %s omits ticket %x", s.prefix, ticket)
			}
		}
		cancel()
		if err != nil || isClaimed {
			return s.getStartTime(ticket), isClaimed, err
		}
	}
	return s.getStartTime(last + 1), false, nil
}

// appendCandidates appends the tickets from first to last, until there are candidateCount.
func (s *ticketSeries) appendCandidates(candidates []int64, first, last int64) []int64 {
	for ticket := first; ticket <= last && int64(len(candidates)) < s.candidateCount; ticket++ {
		candidates = append(candidates, ticket)
	}
	return candidates
}

// listCandidates returns the oldest free tickets from first to last, and advances the cursor.
// It fails if one of them was claimed before a backward step of the store's clock, since that claim would count twice.
// A ticket that was claimed as it became due does not show the step, so it also checks the next ones if none is free.
func (s *ticketSeries) listCandidates(ctx context.Context, first, last int64) (candidates []int64, _ error) {
	lastChecked := last + int64(sharedBudgetPeriod/s.period)
	for info, err := range objstore.ListAll(ctx, s.store, objstore.ListQuery{Prefix: s.prefix, StartAfter: keys.GetRateKey(s.prefix, first-1)}) {
		if err != nil {
			return nil, err
		}
		if ticket, isTicket := keys.ParseRateKey(info.Key); isTicket {
			if lead := info.ModifiedAt.Sub(s.clock.GetMaxStoreTime(time.Now())); (ticket <= last || ticket <= lastChecked && len(candidates) == 0 && first > last) && lead > objstore.MaxClockSkew {
				return nil, fmt.Errorf("the store's clock has stepped back: the modification time of %s is %s in the future", info.Key, lead.Round(time.Second))
			}
			candidates, first = s.appendCandidates(candidates, first, min(ticket-1, last)), ticket+1
		}
		if first > lastChecked || first > last && len(candidates) > 0 || int64(len(candidates)) == s.candidateCount {
			break
		}
	}
	if candidates = s.appendCandidates(candidates, first, last); len(candidates) == 0 {
		s.cursor.Store(last + 1)
	} else {
		s.cursor.Store(candidates[0])
	}
	return candidates, nil
}
