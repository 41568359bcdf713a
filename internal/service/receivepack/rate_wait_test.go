package receivepack_test

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

func TestPushThatWaitsForTheWriteRateIsNotLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewRecorder(objstore.NewMemory(), 50*time.Millisecond)
		newLimiter := func() *writelimit.RateLimiter {
			return writelimit.NewRateLimiter(store, new(objstore.Clock), slog.New(slog.DiscardHandler))
		}
		policy := writelimit.Policy{Limits: writelimit.Limits{MaxWritesPerMinute: 12}, Subject: "agent"}
		for _, isAdmitted := range []bool{true, false} { // Other instances use the shared budget, and then its next ticket.
			for (newLimiter().AdmitWrite(t.Context(), policy) == nil) == isAdmitted {
				time.Sleep(time.Millisecond)
			}
		}
		other, server := startServer(t, store, ingest.Options{}), startServer(t, store, ingest.Options{WriteRates: newLimiter()})
		server.pusher.Policy = policy
		ids, creation := strings.Fields(createPrefix), encodeRequest(t, createPrefix+"refs/tags/lock\x00report-status", "")
		for _, request := range [][]byte{creation, encodeRequest(t, ids[1]+" "+ids[0]+" refs/tags/lock\x00report-status", "")} {
			response, err := other.receiveRequest(t, request)
			require.NoError(t, err)
			require.Contains(t, response, "ok refs/tags/lock")
		}
		startedAt := time.Now()
		response, err := server.receiveRequest(t, creation)
		require.NoError(t, err)
		require.Contains(t, response, "ok refs/tags/lock")
		require.Greater(t, time.Since(startedAt), 2*time.Second)
	})
}
