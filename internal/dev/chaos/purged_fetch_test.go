package chaos

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
)

func TestPurgedFetchIsClassifiedWhileInstancesFail(t *testing.T) {
	tip, err := object.SHA1.ParseID(strings.Repeat("1", 40))
	require.NoError(t, err)
	formerTip := object.SHA1.HashObject(object.TypeBlob, nil)
	startInstance := func(serve http.HandlerFunc) string {
		server := httptest.NewServer(serve)
		t.Cleanup(server.Close)
		return server.URL
	}
	urls := []string{startInstance(func(response http.ResponseWriter, request *http.Request) {
		line := tip.String() + " refs/heads/main"
		if request.Method == http.MethodGet {
			line = "version 2"
		}
		_, _ = response.Write(append(pktline.AppendLine(nil, line), pktline.FlushPacket...))
	})}
	for range 7 {
		urls = append(urls, startInstance(func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(http.StatusServiceUnavailable)
		}))
	}
	client := NewTraffic(TrafficOptions{URLs: urls}).newClient(0)
	for range 5 {
		for want, expected := range map[object.ID]historycheck.Outcome{tip: historycheck.OutcomeInvalid, formerTip: historycheck.OutcomeExcused} {
			assert.Equal(t, expected, client.classifyPurgedFetch(t.Context(), Repository{Name: "acme/app"}, []object.ID{want}, historycheck.OutcomeInvalid))
		}
	}
}
