package maintenance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// keptSweepCount is the number of intervals for which a sweep's claims stay.
const keptSweepCount = 8

// sweepRound is the sweep of one interval. Instances divide it by creating
// numbered claims, each of which holds the cursor of the next page. Nobody
// waits on a claim: the page of a crashed instance is part of the next sweep.
type sweepRound struct {
	*Maintainer
	start    time.Time
	interval time.Duration
}

// findNextPage returns the first unclaimed page.
func (r sweepRound) findNextPage(ctx context.Context) (pageIndex uint64, cursor string, err error) {
	query := objstore.ListQuery{Prefix: keys.GetSweepPrefix(r.start), MaxKeys: 1}
	for info, err := range objstore.ListAll(ctx, r.options.Store, query) {
		if err != nil {
			return 0, "", err
		}
		data, err := r.options.Store.Get(ctx, info.Key, objstore.Range{})
		if errors.Is(err, objstore.ErrNotFound) {
			return 0, endCursor, nil // A much later sweep has deleted this one's claims.
		} else if err != nil {
			return 0, "", err
		}
		claim, err := decodeClaim(data)
		if err != nil {
			return 0, "", fmt.Errorf("%s: %w", info.Key, err)
		}
		return claim.pageIndex + 1, claim.nextCursor, nil
	}
	return 0, startCursor, nil
}

// claimPage reports whether this process is the one that collects the page.
func (r sweepRound) claimPage(ctx context.Context, pageIndex uint64, nextCursor string) (bool, error) {
	key := keys.GetSweepClaimKey(r.start, pageIndex)
	data := sweepClaim{nonce: r.nonce, pageIndex: pageIndex, nextCursor: nextCursor}.encode()
	if err := r.options.Store.Create(ctx, key, data); !errors.Is(err, objstore.ErrExists) {
		return err == nil, err
	}
	stored, err := r.options.Store.Get(ctx, key, objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return bytes.Equal(stored, data), err
}

// selectVisits returns the visits whose turn it is in this round.
func (r sweepRound) selectVisits(visits []visit, grace time.Duration) []visit {
	roundIndex := r.start.UnixNano() / int64(r.interval)
	return slices.DeleteFunc(visits, func(visit visit) bool {
		period := visit.getPeriod(grace, r.interval, r.readTime())
		return period == 0 || (roundIndex+int64(crc32.ChecksumIEEE([]byte(visit.name))))%period != 0
	})
}

func (r sweepRound) deleteOldClaims(ctx context.Context) error {
	firstKept := keys.GetSweepPrefix(r.start.Add(-keptSweepCount * r.interval))
	var storeKeys []string
	for info, err := range objstore.ListAll(ctx, r.options.Store, objstore.ListQuery{Prefix: keys.SweepsRoot}) {
		if err != nil {
			return err
		}
		if info.Key >= firstKept {
			break
		}
		if keys.IsSweepClaimKey(info.Key) {
			storeKeys = append(storeKeys, info.Key)
		}
	}
	return r.options.Store.Delete(ctx, storeKeys...)
}
