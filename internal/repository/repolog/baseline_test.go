package repolog

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// baselineFixture is a cold instance that lists a baseline, and then combines beside the upload of a crashed author.
type baselineFixture struct {
	t        *testing.T
	memory   objstore.Store
	combiner *Log
	recorder *storetest.Recorder
	// alterNextListing, unless nil, replaces the reply to the next listing of uploads.
	alterNextListing atomic.Pointer[func(objstore.Response) (objstore.Response, error)]
	orphanKey        string
	// isStoreSlow multiplies the latency of each request by 9.
	isStoreSlow atomic.Bool
}

func newBaselineFixture(t *testing.T, slotCount int, profile objstore.Profile) *baselineFixture {
	f := &baselineFixture{t: t}
	f.memory, _ = newHistory(t, slotCount)
	f.recorder = storetest.NewRecorder(objstore.Intercept(objstore.WithProfile(f.memory, profile), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if f.isStoreSlow.Load() {
			time.Sleep(8 * testLatency)
		}
		response, err := send(ctx)
		if isUploadListing(request) {
			if alterReply := f.alterNextListing.Swap(nil); alterReply != nil {
				return (*alterReply)(response)
			}
		}
		return response, err
	}), testLatency)
	f.combiner = openLog(t, new(objstore.Retrier).Wrap(f.recorder), Options{})
	return f
}

func isUploadListing(request objstore.Request) bool {
	return request.Kind == objstore.KindList && strings.HasPrefix(request.Key, keys.UploadsRoot)
}

func (f *baselineFixture) listBaseline() {
	f.combiner.Writer.ExpectUpload()
	time.Sleep(testLatency + time.Millisecond)
}

// storeOrphan stores a push with a pack of packSize bytes, as an author does that then crashes. With isDurable, the pack has its own key.
func (f *baselineFixture) storeOrphan(packSize int, isDurable bool) {
	author := openLog(f.t, objstore.Intercept(f.memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if request.Kind == objstore.KindPut {
			f.orphanKey = cmp.Or(f.orphanKey, request.Key)
			if strings.HasPrefix(request.Key, keys.UploadsRoot) {
				err = errors.Join(err, errInjected)
			}
		}
		return response, err
	}), Options{})
	syncLog(f.t, author)
	operation := repostate.Operation{
		Pack: &repostate.Pack{Size: int64(packSize)},
		Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("orphan", object.ID{}, newID("orphan"))}},
	}
	submission := author.Writer.NewSubmission(logwriter.SubmissionOptions{StoredPack: objstore.NewBody([]byte(strings.Repeat("x", packSize))), IsDurable: isDurable})
	_, err := submission.SubmitOperation(f.t.Context(), operation)
	require.ErrorIs(f.t, err, ErrOutcomeUnknown)
}

func (f *baselineFixture) storeSmallOrphan() { f.storeOrphan(len(testPackBytes), false) }

// combineUploads reports whether the combiner has decided the orphan, and whether it has read the object with its pack.
func (f *baselineFixture) combineUploads() (isDecided, isRead bool) {
	createBranches(f.t, f.combiner, 101, 108)
	for _, request := range f.recorder.GetStats().Requests {
		isRead = isRead || request.Kind == objstore.KindGet && request.Key == f.orphanKey
	}
	return countDecisions(f.t, f.memory)["refs/heads/orphan"] > 0, isRead
}

func TestCombinerReadsNoUploadThatFollowsItsBaseline(t *testing.T) {
	for _, hasBaseline := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newBaselineFixture(t, 2, objstore.GenericProfile)
			if hasBaseline {
				f.listBaseline()
			}
			f.storeSmallOrphan()
			isDecided, isRead := f.combineUploads()
			assert.True(t, isDecided)
			assert.Equal(t, !hasBaseline, isRead)
		})
	}
}

func TestBaselineAdmitsNoDamagedUpload(t *testing.T) {
	storeBeforeBaseline := func(alterReply func(objstore.Response) (objstore.Response, error)) func(*baselineFixture) {
		return func(f *baselineFixture) {
			f.storeSmallOrphan()
			if alterReply != nil {
				f.alterNextListing.Store(&alterReply)
			}
			f.listBaseline()
			f.alterNextListing.Store(nil)
		}
	}
	omittingProfile := objstore.GenericProfile
	omittingProfile.MayOmitKeys = true
	for name, test := range map[string]struct {
		slotCount int
		profile   objstore.Profile
		prepare   func(*baselineFixture)
	}{
		"the upload precedes the listing": {prepare: storeBeforeBaseline(nil)},
		"the listing is truncated":        {slotCount: 30, prepare: storeBeforeBaseline(nil)},
		"the listing fails": {prepare: storeBeforeBaseline(func(objstore.Response) (objstore.Response, error) {
			return objstore.Response{}, errInjected
		})},
		"the store omits keys": {profile: omittingProfile, prepare: storeBeforeBaseline(func(objstore.Response) (objstore.Response, error) {
			return objstore.Response{}, nil
		})},
		"the listing is old": {prepare: func(f *baselineFixture) {
			f.listBaseline()
			f.storeSmallOrphan()
			time.Sleep(12 * testLatency)
		}},
		"the listing is old, and the store then slows down": {prepare: func(f *baselineFixture) {
			f.listBaseline()
			f.storeSmallOrphan()
			time.Sleep(12 * testLatency)
			f.isStoreSlow.Store(true)
		}},
		"a later request fails": {prepare: func(f *baselineFixture) {
			f.listBaseline()
			f.storeSmallOrphan()
			f.alterNextListing.Store(new(func(objstore.Response) (objstore.Response, error) { return objstore.Response{}, objstore.ErrTransient }))
		}},
		"the upload expires before the listed range": {prepare: func(f *baselineFixture) {
			f.storeSmallOrphan()
			createBranches(f.t, openLog(f.t, f.memory, Options{Strategy: logwriter.Group}), 3, 6)
			syncLog(f.t, f.combiner)
			f.listBaseline()
			storeUndecidedUpload(f.t, f.memory) // Only an instance that finds a recent upload lists the whole window.
		}},
		"the pack has another key": {prepare: func(f *baselineFixture) {
			f.listBaseline()
			f.storeOrphan(len(testPackBytes), true)
		}},
		"the upload may have several parts": {prepare: func(f *baselineFixture) {
			f.listBaseline()
			f.storeOrphan(5<<20, false)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newBaselineFixture(t, cmp.Or(test.slotCount, 2), cmp.Or(test.profile, objstore.GenericProfile))
				test.prepare(f)
				overwriteWithZeros(t, f.memory, f.orphanKey)
				isDecided, isRead := f.combineUploads()
				assert.False(t, isDecided)
				assert.True(t, isRead, "the combiner has not found the upload")
			})
		})
	}
}

func TestBaselineIsListedOnlyIfABurstMayBegin(t *testing.T) {
	advertisePush := func(t *testing.T, log *Log) {
		log.Activity.ExpectPush()
		syncLog(t, log)
	}
	for name, test := range map[string]struct {
		profile       objstore.Profile
		prepare       func(*testing.T, *Log)
		expectedCount int
	}{
		"cold instance":             {objstore.GenericProfile, func(*testing.T, *Log) {}, 1},
		"cold instance on AWS":      {objstore.AWSProfile, func(*testing.T, *Log) {}, 0},
		"recent fetch":              {objstore.GenericProfile, func(t *testing.T, log *Log) { syncLog(t, log) }, 1},
		"advertisement of the push": {objstore.GenericProfile, advertisePush, 0},
		"advertisements of two pushes": {objstore.GenericProfile, func(t *testing.T, log *Log) {
			advertisePush(t, log)
			advertisePush(t, log)
		}, 0},
		"old fetch": {objstore.GenericProfile, func(t *testing.T, log *Log) {
			syncLog(t, log)
			time.Sleep(time.Second)
		}, 0},
		"own last slot": {objstore.GenericProfile, func(t *testing.T, log *Log) {
			createBranches(t, log, 3, 3)
			syncLog(t, log)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newBaselineFixture(t, 1, test.profile)
				test.prepare(t, f.combiner)
				f.recorder.Reset()
				for range 3 {
					f.combiner.Writer.ExpectUpload()
				}
				f.listBaseline()
				assert.Equal(t, test.expectedCount, f.recorder.GetStats().Counts[objstore.KindList])
			})
		})
	}
}

func TestFirstListingOfACombinerReplacesAMissingBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, 2, objstore.GenericProfile)
		f.storeSmallOrphan()
		content, err := f.memory.Get(t.Context(), f.orphanKey, objstore.Range{})
		require.NoError(t, err)
		require.NoError(t, f.memory.Delete(t.Context(), f.orphanKey))
		f.alterNextListing.Store(new(func(response objstore.Response) (objstore.Response, error) {
			return response, f.memory.Put(t.Context(), f.orphanKey, objstore.NewBody(content))
		}))
		isDecided, isRead := f.combineUploads()
		assert.True(t, isDecided)
		assert.False(t, isRead)
	})
}

// The first listing shows the orphan, and its reply is delayed. The store then restarts and loses the orphan, so the baseline lacks it.
func TestBaselineAdmitsNoUploadOfAnEarlierListing(t *testing.T) {
	for roundTripCount := range 16 {
		synctest.Test(t, func(t *testing.T) {
			f := newBaselineFixture(t, 2, objstore.GenericProfile)
			f.storeSmallOrphan()
			f.alterNextListing.Store(new(func(response objstore.Response) (objstore.Response, error) {
				assert.NoError(t, f.memory.Delete(t.Context(), f.orphanKey))
				f.alterNextListing.Store(new(func(objstore.Response) (objstore.Response, error) { return objstore.Response{}, objstore.ErrTransient }))
				time.Sleep(time.Duration(roundTripCount) * testLatency)
				return response, nil
			}))
			isDecided, _ := f.combineUploads()
			assert.False(t, isDecided, "the reply is delayed by %d round trips", roundTripCount)
		})
	}
}
