package repolog

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// MaxMergeRequestAge is the age of the key of a merge request from which it is ignored. A running call stores newer keys.
const MaxMergeRequestAge = time.Minute

// GetMergeQueuePrefix returns the prefix of the merge requests for refName. Each key continues with its time and its ID, in hexadecimal.
func GetMergeQueuePrefix(name reponame.Name, refName string) string {
	return keys.GetDerivedKey(name, keys.MergeRequest, fmt.Sprintf("%x/", sha256.Sum256([]byte(refName))))
}

// slowRequest is an undecided merge request that has been losing for longer than maxRequestYieldTime.
type slowRequest struct {
	refName string
	id      repostate.MergeRequestID
	// lossCount identifies an attempt. A push yields to at most one per request.
	lossCount int
}

func (r *Reader) listSlowRequests(updates []repostate.RefUpdate) (slow []slowRequest) {
	r.mutex.Lock()
	for _, race := range r.recentPushes.mergeRaces {
		for _, request := range race.requests {
			if request.isSlow() && request.computeYieldTime(maxSlowRequestYieldTime) > 0 {
				slow = append(slow, slowRequest{race.refName, request.id, request.lossCount})
			}
		}
	}
	r.mutex.Unlock()
	return slices.DeleteFunc(slow, func(request slowRequest) bool {
		return !slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool { return update.Name == request.refName })
	})
}

// yieldToSlowRequests waits for the current attempt of each slowRequest for a ref of updates, while its call runs.
func (l *Log) yieldToSlowRequests(ctx context.Context, updates []repostate.RefUpdate) {
	for _, request := range l.listSlowRequests(updates) {
		for {
			if _, err := l.ReadState(ctx, Fresh); err != nil || ctx.Err() != nil {
				return
			}
			if !slices.Contains(l.listSlowRequests(updates), request) || !l.isCallRunning(ctx, request) {
				break
			}
			ctxtime.Sleep(ctx, mergeYieldTime)
		}
	}
}

// isCallRunning reports whether request has a key that is newer than MaxMergeRequestAge.
func (r *Reader) isCallRunning(ctx context.Context, request slowRequest) bool {
	prefix := GetMergeQueuePrefix(r.name, request.refName)
	oldest := repostate.NewTimestamp(r.client.options.StoreClock.ReadTime().Add(-MaxMergeRequestAge))
	for info, err := range objstore.ListAll(ctx, r.store, objstore.ListQuery{Prefix: prefix, StartAfter: fmt.Sprintf("%s%012x", prefix, int64(oldest))}) {
		if err != nil || strings.Contains(info.Key[len(prefix):], fmt.Sprintf("-%x", request.id)) {
			return err == nil
		}
	}
	return false
}
