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
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/admission"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// slowAdmission admits every request after a delay, and counts them.
type slowAdmission struct {
	delay time.Duration
	count atomic.Int32
}

func (a *slowAdmission) admitRequest(ctx context.Context, _ string) (func(), error) {
	a.count.Add(1)
	select {
	case <-time.After(a.delay):
		return func() {}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (h *linearHistory) encodeFetch(arguments string) string {
	return encodeFetch(object.SHA1, h.expandText(arguments+"|done|"))
}

func TestQueuedIdenticalRequestsShareOnePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &slowAdmission{delay: 12 * time.Second}
		history, service := storeLinearHistory(t, 5), newService(uploadpack.Options{Admit: queue.admitRequest})
		var clients sync.WaitGroup
		for range 10 {
			clients.Go(func() {
				actual, err := sendRequest(t, service, history.repo, requestV2, history.encodeFetch("want <5>|have <1>"))
				assert.NoError(t, err)
				assert.Equal(t, 12, actual.countObjects(t))
				assert.Equal(t, 2, actual.keepaliveCount)
			})
		}
		clients.Wait()
		assert.EqualValues(t, 1, queue.count.Load())
	})
}

func TestStalledClientDelaysOthersBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := admission.NewQueue(admission.Limits{MaxRunning: 1, MaxWaiting: 10})
		history, service := storeLinearHistory(t, 5), newService(uploadpack.Options{Admit: queue.Acquire, KeepaliveInterval: time.Hour})
		reader, stalled := io.Pipe()
		defer reader.Close()
		go func() {
			assert.Error(t, service.ServeStateless(t.Context(), history.repo, requestV2, strings.NewReader(history.encodeFetch("want <5>")), stalled))
		}()
		_, err := io.ReadFull(reader, make([]byte, len("000dpackfile\n")))
		require.NoError(t, err)
		synctest.Wait()
		start := time.Now()

		for _, arguments := range []string{"want <5>", "want <4>"} {
			_, err := sendRequest(t, service, history.repo, requestV2, history.encodeFetch(arguments))
			require.NoError(t, err)
		}

		assert.Equal(t, time.Second, time.Since(start))
	})
}

func TestWaitingRequestSurvivesCanceledGenerator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newService(uploadpack.Options{Admit: (&slowAdmission{delay: time.Second}).admitRequest})
		history := storeLinearHistory(t, 5)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		go func() {
			err := service.ServeStateless(ctx, history.repo, requestV2, strings.NewReader(history.encodeFetch("want <5>")), io.Discard)
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		}()
		synctest.Wait()

		actual, err := sendRequest(t, service, history.repo, requestV2, history.encodeFetch("want <5>"))

		require.NoError(t, err)
		assert.Equal(t, 15, actual.countObjects(t))
	})
}

func TestCachedCloneOutlivesOtherPushesButNotNewTags(t *testing.T) {
	t.Parallel()
	queue := &slowAdmission{}
	history, service := storeLinearHistory(t, 4), newService(uploadpack.Options{Admit: queue.admitRequest})
	countObjects := func() int {
		actual, err := sendRequest(t, service, history.repo, requestV2, history.encodeFetch("want <4>|deepen 1|include-tag"))
		require.NoError(t, err)
		return actual.countObjects(t)
	}
	assert.Equal(t, 6, countObjects())

	repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/heads/other": history.commits[4]})
	assert.Equal(t, 6, countObjects())
	assert.EqualValues(t, 1, queue.count.Load())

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
	t.Parallel()
	history := storeLinearHistory(t, 5)
	service := newService(uploadpack.Options{Admit: func(context.Context, string) (func(), error) { return nil, admission.ErrOverloaded }})

	actual, err := sendRequest(t, service, history.repo, requestV2, history.encodeFetch("want <5>"))

	assert.ErrorIs(t, err, admission.ErrOverloaded)
	assert.Equal(t, "\x03upload-pack: server overloaded\n", actual.errorMessage)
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
