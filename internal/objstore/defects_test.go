package objstore_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

func TestConfirmCreateReadsOnlyAStoreThatMayOverwrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, data := storetest.NewRecorder(objstore.NewMemory(), 0), []byte("first")
		require.NoError(t, objstore.ConfirmCreate(t.Context(), recorder, "key", data, time.Second))
		assert.Empty(t, recorder.GetStats().Requests)

		store := objstore.WithProfile(unconditionalStore{recorder}, objstore.MinIOProfile)
		require.ErrorIs(t, objstore.ConfirmCreate(t.Context(), store, "key", data, time.Second), objstore.ErrOverwritten)
		require.NoError(t, store.Create(t.Context(), "key", data))
		require.NoError(t, objstore.ConfirmCreate(t.Context(), store, "key", data[:2], time.Second))
		time.AfterFunc(time.Second/2, func() { assert.NoError(t, store.Create(t.Context(), "key", []byte("second"))) })
		require.ErrorIs(t, objstore.ConfirmCreate(t.Context(), store, "key", data, time.Second), objstore.ErrOverwritten)
	})
}

func TestOnlyIsolatedServerFailuresAreCorruption(t *testing.T) {
	for _, test := range []struct {
		profile           objstore.Profile
		isOutage          bool
		failure, expected error
	}{
		{objstore.MinIOProfile, false, objstore.ErrServerFailure, objstore.ErrCorrupt},
		{objstore.MinIOProfile, true, objstore.ErrServerFailure, objstore.ErrUnavailable},
		{objstore.MinIOProfile, false, objstore.ErrThrottled, objstore.ErrUnavailable},
		{objstore.AWSProfile, false, objstore.ErrServerFailure, objstore.ErrUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			bucket := objstore.WithProfile(objstore.NewMemory(), test.profile)
			failing := objstore.Intercept(bucket, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if test.isOutage || request.Key == "key" {
					return objstore.Response{}, test.failure
				}
				return send(ctx)
			})
			check := objstore.CorruptionCheck{Store: new(objstore.Retrier).Wrap(failing)}
			_, err := check.TryGet(t.Context(), "key", objstore.Range{})
			require.ErrorIs(t, err, test.expected, test)
			_, err = check.Get(t.Context(), "key", objstore.Range{})
			require.ErrorIs(t, err, test.expected, test)
		})
	}
}

func TestPutSharedAcceptsOnlyAWriteDuringTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, body := objstore.NewMemory(), objstore.NewBody([]byte("content"))
		throttled := objstore.Intercept(bucket, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut {
				return objstore.Response{}, objstore.ErrThrottled
			}
			return send(ctx)
		})
		store := new(objstore.Retrier).Wrap(throttled)
		require.NoError(t, bucket.Put(t.Context(), "key", body))
		require.ErrorIs(t, objstore.PutShared(t.Context(), store, "key", body), objstore.ErrUnavailable)
		time.AfterFunc(time.Second, func() { assert.NoError(t, bucket.Put(t.Context(), "key", body)) })
		require.NoError(t, objstore.PutShared(t.Context(), store, "key", body))
	})
}
