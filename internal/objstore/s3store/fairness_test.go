package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

// absentKeyTransport calls itself for each request, and answers that the key is absent.
type absentKeyTransport func()

func (onRequest absentKeyTransport) RoundTrip(*http.Request) (*http.Response, error) {
	onRequest()
	const body = "<Error><Code>NoSuchKey</Code></Error>"
	return &http.Response{StatusCode: http.StatusNotFound, ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body))}, nil
}

// The interceptor stands for a multipart upload, whose parts would take seconds to hash.
func TestLargeUploadsBlockNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestTime, uploadCount, partsPerConnection = time.Second, 12, 50
		client, err := newClient(t.Context(), getTestOptions("http://store.invalid"))
		require.NoError(t, err)
		var runningCount atomic.Int64
		client.transport = absentKeyTransport(func() {
			assert.LessOrEqual(t, runningCount.Add(1), int64(64+1))
			time.Sleep(requestTime)
			runningCount.Add(-1)
		})
		store := objstore.NewLimiter().Wrap(objstore.Intercept(nil, func(ctx context.Context, request objstore.Request, _ objstore.Sender) (objstore.Response, error) {
			var connections sync.WaitGroup
			for range min(1+request.Size/minPartSize, parallelPartCount) {
				connections.Go(func() {
					for range 1 + request.Size/minPartSize/parallelPartCount {
						_, _ = client.Get(ctx, request.Key, objstore.Range{})
					}
				})
			}
			connections.Wait()
			return objstore.Response{}, nil
		}))
		budget := admission.NewBudget(admission.BudgetOptions{})
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for index := range uploadCount {
			ctx := budget.NewContext(t.Context(), fmt.Sprintf("tenant-%d/app", index), admission.Low)
			uploads.Go(func() {
				assert.NoError(t, store.Put(ctx, "key", io.NewSectionReader(nil, 0, partsPerConnection*parallelPartCount*minPartSize)))
			})
		}
		synctest.Wait()

		ctx, startedAt := budget.NewContext(t.Context(), "other/app", admission.Low), time.Now()
		_, err = store.Get(ctx, "key", objstore.Range{Length: 1})
		require.NoError(t, err)
		require.NoError(t, store.Put(ctx, "key", io.NewSectionReader(nil, 0, 1)))
		assert.Equal(t, 2*requestTime, time.Since(startedAt), "a read and a small write")
		require.NoError(t, store.Put(ctx, "key", io.NewSectionReader(nil, 0, multipartThreshold+1)))
		assert.LessOrEqual(t, time.Since(startedAt), 6*requestTime, "those and an upload of 3 parts")
	})
}

func TestOnlyFailedRenewalOfCredentialsIsTransient(t *testing.T) {
	client, err := newClient(t.Context(), getTestOptions("http://store.invalid"))
	require.NoError(t, err)
	client.transport = absentKeyTransport(func() {})
	errProvider := errors.New("STS answered with status 503")
	for index, step := range []struct{ providerErr, expectedErr error }{
		{errProvider, errProvider}, {nil, objstore.ErrNotFound}, {errProvider, objstore.ErrTransient},
	} {
		client.credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}, step.providerErr
		})
		_, err := client.Get(t.Context(), "key", objstore.Range{})
		require.ErrorIs(t, err, step.expectedErr, "step %d", index)
		assert.Equal(t, index == 2, errors.Is(err, objstore.ErrTransient), "step %d", index)
	}
}
