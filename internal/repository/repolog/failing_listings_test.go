package repolog

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// failUploadListings returns a store whose listings of uploads fail after a retry period.
func failUploadListings(store objstore.Store) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindList && strings.HasPrefix(request.Key, keys.UploadsRoot) {
			ctxtime.Sleep(ctx, time.Minute)
			return objstore.Response{}, objstore.ErrUnavailable
		}
		return send(ctx)
	})
}

func TestPushesCommitWithinSecondsWhileListingsOfUploadsFail(t *testing.T) {
	const instanceCount, roundCount = 16, 3
	for _, profile := range []objstore.Profile{objstore.AWSProfile, objstore.MinIOProfile} {
		t.Run(profile.Name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, _ := newHistory(t, 1)
				var pushes sync.WaitGroup
				for index := range instanceCount {
					latency := testLatency + time.Duration(index)*time.Microsecond
					log := openLog(t, failUploadListings(storetest.NewRecorder(objstore.WithProfile(memory, profile), latency)), Options{RandomSeed: &[32]byte{byte(index)}})
					syncLog(t, log)
					pushes.Go(func() {
						time.Sleep(time.Duration(instanceCount-index) * latency)
						for round := range roundCount { // The later pushes reach instances that have become combiners.
							assertCommitWithin(t, 30*time.Second, log, 100*(round+1)+index, 1)
						}
					})
				}
				pushes.Wait()
			})
		})
	}
}
