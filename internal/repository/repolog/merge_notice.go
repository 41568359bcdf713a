package repolog

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A checkpoint omits the losses of merges, but holds the receipts of keyed refusals. So a request that keeps losing logs
// such a refusal, a notice, and pushes yield until it expires. See journal/bug-slow-merge-starves-behind-checkpoints.md.

const (
	mergeNoticeFormat = "pushes yield to merge request %x"
	// minNoticedLossDuration is the time from the first loss of a request to its first notice.
	minNoticedLossDuration = 5 * time.Second
	// noticedAttemptCount covers an attempt that a push in flight makes stale, the next one, and a margin.
	noticedAttemptCount = 3
)

// mergeNotice is what a receipt says about a notice. Its RequestID holds the CRC-32 of refName and the Unix time of expiresAt.
type mergeNotice struct {
	refName   string
	expiresAt time.Time
	slot      uint64
}

func (n mergeNotice) getRequestID() repostate.RequestID {
	return repostate.RequestID(crc32.ChecksumIEEE([]byte(n.refName)))<<32 | repostate.RequestID(uint32(n.expiresAt.Unix()))
}

// findMergeNotice returns the newest unexpired notice for a ref of updates in the cached state, and that update.
func (r *Reader) findMergeNotice(updates []repostate.RefUpdate) (_ mergeNotice, _ repostate.RefUpdate, isFound bool) {
	now := r.client.options.StoreClock.ReadTime()
	for _, receipt := range slices.Backward(r.getState().Receipts.Rejections) {
		expiresAt := time.Unix(int64(uint32(receipt.RequestID)), 0)
		if remaining := expiresAt.Sub(now); remaining <= 0 || remaining > maxSlowRequestYieldTime+maxMergeRaceAge {
			continue
		}
		for _, update := range updates {
			if notice := (mergeNotice{update.Name, expiresAt, receipt.Slot}); notice.getRequestID() == receipt.RequestID {
				return notice, update, true
			}
		}
	}
	return mergeNotice{}, repostate.RefUpdate{}, false
}

// HasMergeNotice reports whether the cached state has an unexpired notice for a ref of updates.
func (r *Reader) HasMergeNotice(updates []repostate.RefUpdate) bool {
	_, _, isFound := r.findMergeNotice(updates)
	return isFound
}

// computeNoticeLifetime returns 0 unless the request id for refName keeps losing to pushes.
func (r *Reader) computeNoticeLifetime(refName string, id repostate.MergeRequestID) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	races := r.recentPushes.mergeRaces
	index := races.findRace(refName)
	if index < 0 {
		return 0
	}
	for _, request := range races[index].requests {
		lossDuration := request.lastLostAt.Sub(request.firstLostAt)
		if request.id == id && lossDuration >= minNoticedLossDuration && request.computeYieldTime(maxSlowRequestYieldTime) > 0 {
			attemptDuration := lossDuration / time.Duration(request.lossCount-1)
			return min(lossDuration, max(maxRequestYieldTime, noticedAttemptCount*attemptDuration), maxSlowRequestYieldTime)
		}
	}
	return 0
}

// SubmitMergeNotice follows a Stale verdict on update, whose first merge request was id. It logs a notice in the
// background if that request keeps losing, unless the last one has three quarters of the new lifetime left and its call runs.
func (l *Log) SubmitMergeNotice(actor string, update repostate.RefUpdate, id repostate.MergeRequestID) {
	lifetime, now := l.computeNoticeLifetime(update.Name, id), l.client.options.StoreClock.ReadTime()
	if lifetime == 0 {
		return
	}
	last, _, _ := l.findMergeNotice([]repostate.RefUpdate{update})
	verdict := repostate.Verdict{Code: repostate.Stale, Ref: update.Name, Message: fmt.Sprintf(mergeNoticeFormat, id)}
	notice := mergeNotice{refName: update.Name, expiresAt: now.Add(lifetime)}
	operation := repostate.Operation{Actor: actor, RequestID: notice.getRequestID(), Refusal: repostate.NewRefusal(verdict, nil)}
	l.client.startTask(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, lifetime)
		defer cancel()
		if last.expiresAt.Sub(now) >= lifetime*3/4 {
			if request, isValid := l.readNoticedRequest(ctx, last); isValid && (request.id == id || l.isCallRunning(ctx, request)) {
				return
			}
		}
		_, _ = l.Submit(ctx, operation, nil) // The next loss repeats it.
	})
}

// YieldToMergeNotice waits until the notice for a ref of updates expires, its call ends, or that update is stale.
// Without such a notice in the cached state, it sends no request and returns false.
func (l *Log) YieldToMergeNotice(ctx context.Context, updates []repostate.RefUpdate) (isFound bool) {
	notice, update, isFound := l.findMergeNotice(updates)
	if !isFound {
		return false
	}
	request, isValid := l.readNoticedRequest(ctx, notice)
	for deadline := time.Now().Add(notice.expiresAt.Sub(l.client.options.StoreClock.ReadTime())); isValid && time.Now().Before(deadline); {
		state, err := l.ReadState(ctx, Fresh)
		if err != nil || ctx.Err() != nil {
			break
		}
		if ref, err := l.GetRef(ctx, state, update.Name); err != nil || ref.ID != update.Old || !l.isCallRunning(ctx, request) {
			break
		}
		ctxtime.Sleep(ctx, min(time.Until(deadline), mergeYieldTime))
	}
	return true
}

func (l *Log) readNoticedRequest(ctx context.Context, notice mergeNotice) (_ slowRequest, isValid bool) {
	record, err := l.ReadRecord(ctx, notice.slot)
	if err != nil {
		return slowRequest{}, false
	}
	index := slices.IndexFunc(record.Decisions, func(decision repostate.Decision) bool {
		return decision.Operation.RequestID == notice.getRequestID() && decision.EndsRequest()
	})
	if index < 0 {
		return slowRequest{}, false
	}
	request, id := slowRequest{refName: notice.refName}, []byte(nil)
	_, err = fmt.Sscanf(record.Decisions[index].Verdict.Message, mergeNoticeFormat, &id)
	copy(request.id[:], id)
	return request, err == nil
}
