package chaos

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/historycheck"
)

func TestUpgradeExcusesServerErrorsOfTheOldReleaseOnly(t *testing.T) {
	for probeStatus, expected := range map[int]historycheck.Outcome{
		http.StatusNotFound:         historycheck.OutcomeUnknown,
		http.StatusMethodNotAllowed: historycheck.OutcomeInvalid,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/merges") {
				response.WriteHeader(probeStatus)
			} else {
				response.WriteHeader(http.StatusInternalServerError)
			}
		}))
		traffic := NewTraffic(TrafficOptions{URLs: []string{server.URL}, Namespace: "chaos", IsUpgrade: true})
		traffic.newClient(0).listRefs(t.Context(), Repository{Name: "chaos/app"}, group{})
		server.Close()
		assert.Equal(t, expected, traffic.GetOperations()[0].Outcome, "probe status %d", probeStatus)
	}
}
