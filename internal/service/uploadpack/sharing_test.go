package uploadpack_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// newCountingService counts the plans that it makes.
func newCountingService(planCount *atomic.Int32) *uploadpack.Service {
	return newService(uploadpack.Options{OnResultCacheLookup: func(isHit bool) {
		if !isHit {
			planCount.Add(1)
		}
	}})
}

// budgetedTest gives its requests a context with an admission.Budget.
type budgetedTest struct {
	testing.TB
	ctx context.Context
}

func (t budgetedTest) Context() context.Context { return t.ctx }

func (h *linearHistory) encodeFetch(arguments string) string {
	return encodeFetch(object.SHA1, h.expandText(arguments+"|done|"))
}

func TestQueuedIdenticalRequestsShareOnePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var planCount atomic.Int32
		ctx, _ := admissiontest.NewBusyContext(t, admission.Fetches, 13*time.Second)
		history, service := storeLinearHistory(t, 5), newCountingService(&planCount)
		var clients sync.WaitGroup
		for range 10 {
			clients.Go(func() {
				actual, err := sendRequest(budgetedTest{t, ctx}, service, history.repo, requestV2, history.encodeFetch("want <5>|have <1>"))
				assert.NoError(t, err)
				assert.Equal(t, 12, actual.countObjects(t))
				assert.Equal(t, 6, actual.keepaliveCount)
			})
		}
		clients.Wait()
		assert.EqualValues(t, 1, planCount.Load())
	})
}

func TestStalledClientDelaysOthersBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, _ := admissiontest.NewContext(t, admission.Fetches, 1)
		history, service := storeLinearHistory(t, 5), newService(uploadpack.Options{KeepaliveInterval: time.Hour})
		reader, stalled := io.Pipe()
		defer reader.Close()
		go func() {
			assert.Error(t, service.ServeStateless(ctx, history.repo, requestV2, strings.NewReader(history.encodeFetch("want <5>")), stalled))
		}()
		_, err := io.ReadFull(reader, make([]byte, len("000dpackfile\n")))
		require.NoError(t, err)
		synctest.Wait()
		start := time.Now()

		for _, arguments := range []string{"want <5>", "want <4>"} {
			_, err := sendRequest(budgetedTest{t, ctx}, service, history.repo, requestV2, history.encodeFetch(arguments))
			require.NoError(t, err)
		}

		assert.Equal(t, time.Second, time.Since(start))
	})
}

func TestWaitingRequestSurvivesCanceledGenerator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy, _ := admissiontest.NewBusyContext(t, admission.Fetches, time.Second)
		service := newService(uploadpack.Options{})
		history := storeLinearHistory(t, 5)
		ctx, cancel := context.WithTimeout(busy, time.Second/2)
		defer cancel()
		go func() {
			err := service.ServeStateless(ctx, history.repo, requestV2, strings.NewReader(history.encodeFetch("want <5>")), io.Discard)
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		}()
		synctest.Wait()

		actual, err := sendRequest(budgetedTest{t, busy}, service, history.repo, requestV2, history.encodeFetch("want <5>"))

		require.NoError(t, err)
		assert.Equal(t, 15, actual.countObjects(t))
	})
}

func TestCachedCloneOutlivesOtherPushesButNotNewTags(t *testing.T) {
	t.Parallel()
	var planCount atomic.Int32
	history, service := storeLinearHistory(t, 4), newCountingService(&planCount)
	countObjects := func() int {
		actual, err := sendRequest(t, service, history.repo, requestV2, history.encodeFetch("want <4>|deepen 1|include-tag"))
		require.NoError(t, err)
		return actual.countObjects(t)
	}
	assert.Equal(t, 6, countObjects())

	repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/heads/other": history.commits[4]})
	assert.Equal(t, 6, countObjects())
	assert.EqualValues(t, 1, planCount.Load())

	history.git.Run(t, "", "-c", "user.name=T", "-c", "user.email=t@example.com", "tag", "--message=tag", "v1", "main~1")
	repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/tags/v1": history.git.ResolveRevision(t, "v1")})
	assert.Equal(t, 7, countObjects())
}

func TestCachedPackIsNotServedForAnotherRepository(t *testing.T) {
	t.Parallel()
	complete, partial, service := storeLinearHistory(t, 5), storeLinearHistory(t, 1), newService(uploadpack.Options{})
	_, err := sendRequest(t, service, complete.repo, requestV2, complete.encodeFetch("want <5>"))
	require.NoError(t, err)

	actual, err := sendRequest(t, service, partial.repo, requestV2, complete.encodeFetch("want <5>"))

	assert.ErrorContains(t, err, "not our ref")
	assert.Nil(t, actual.pack)
}

func TestOverloadReachesTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := storeLinearHistory(t, 5)
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Fetches: {Capacity: 1, MaxWaiting: 1}}})
		ctx := budget.NewContext(t.Context(), "acme/app", admission.Low)
		for range 2 {
			go func() { _, _ = admission.Reserve(ctx, admission.Fetches, 1) }()
		}
		synctest.Wait()

		actual, err := sendRequest(budgetedTest{t, ctx}, newService(uploadpack.Options{}), history.repo, requestV2, history.encodeFetch("want <5>"))

		assert.ErrorIs(t, err, admission.ErrOverloaded)
		assert.Equal(t, "\x03upload-pack: server overloaded: the limit of 1 queued requests for this repository is reached; retry later\n", actual.errorMessage)
	})
}

func TestLongWaitForMemoryLeavesTheResponseToTheTransport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := storeLinearHistory(t, 5)
		ctx, _ := admissiontest.NewBusyContext(t, admission.Memory, time.Minute)
		var response strings.Builder
		serve := func() error {
			return newService(uploadpack.Options{}).ServeStateless(ctx, history.repo, requestV2, strings.NewReader(history.encodeFetch("want <5>")), &response)
		}
		assert.ErrorIs(t, serve(), admission.ErrOverloaded)
		assert.Empty(t, response.String())
		assert.NoError(t, serve())
	})
}

func TestStoreErrorIsReportedWithoutItsText(t *testing.T) {
	t.Parallel()
	history, service := storeLinearHistory(t, 5), newService(uploadpack.Options{})
	var isAvailable atomic.Bool
	repo := repotest.OpenRepository(t, objstore.Intercept(history.store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if !isAvailable.Load() {
			return objstore.Response{}, errors.New("private detail")
		}
		return send(ctx)
	}))

	actual, err := sendRequest(t, service, repo, requestV2, history.encodeFetch("want <5>"))
	assert.ErrorContains(t, err, "private detail")
	assert.Contains(t, actual.errorMessage, "try again")
	assert.NotContains(t, actual.errorMessage, "private detail")

	isAvailable.Store(true)
	actual, err = sendRequest(t, service, repo, requestV2, history.encodeFetch("want <5>"))
	require.NoError(t, err)
	assert.Equal(t, 15, actual.countObjects(t))
}
