package lfs

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestLargeBodyIsReceivedAndThenWaitsForItsMemory(t *testing.T) {
	const busyTime = time.Minute
	for _, endpoint := range []string{"batch", verifyAction} {
		synctest.Test(t, func(t *testing.T) {
			ctx, pool := admissiontest.NewBusyContext(t, admission.Memory, busyTime)
			body, result := strings.NewReader(`{"objects": [`+strings.Repeat("{},", 100_000)), make(chan error, 1)
			request := Request{Request: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body), Grant: &auth.Grant{}, Endpoint: objectsPath + endpoint}
			go func() { result <- NewHandler(Options{}).Serve(httptest.NewRecorder(), request) }()
			synctest.Wait()
			assert.Zero(t, body.Len(), endpoint)
			assert.Equal(t, 1, pool.GetUsage().WaitingCount, endpoint)
			time.Sleep(2 * busyTime)
			assert.Zero(t, pool.GetUsage().Held, endpoint)
			assert.ErrorContains(t, <-result, "invalid "+endpoint+" request")
		})
	}
}
