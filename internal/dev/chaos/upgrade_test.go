package chaos

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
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

func TestUpgradeAcceptsOneRedirectStatusPerRelease(t *testing.T) {
	const oldProbe, newProbe = http.StatusNotFound, http.StatusMethodNotAllowed
	for statusCodes, expected := range map[[3]int]historycheck.Outcome{
		{oldProbe, http.StatusConflict, oldProbe}:                      historycheck.OutcomeOK,
		{oldProbe, http.StatusNotFound, oldProbe}:                      historycheck.OutcomeInvalid,
		{newProbe, http.StatusNotFound, newProbe}:                      historycheck.OutcomeOK,
		{newProbe, http.StatusConflict, newProbe}:                      historycheck.OutcomeInvalid,
		{oldProbe, http.StatusConflict, newProbe}:                      historycheck.OutcomeUnknown,
		{oldProbe, http.StatusOK, newProbe}:                            historycheck.OutcomeInvalid,
		{oldProbe, http.StatusConflict, http.StatusServiceUnavailable}: historycheck.OutcomeUnknown,
	} {
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(statusCodes[requestCount.Add(1)-1])
		}))
		sender := NewTraffic(TrafficOptions{URLs: []string{server.URL}, Namespace: "chaos", IsUpgrade: true}).newClient(0)
		var operation historycheck.Operation
		setOutcome(&operation, sender.compareRedirect(t.Context(), server.URL, &repositoryModel{formerName: "chaos/former", isDeleted: true}))
		server.Close()
		assert.Equal(t, expected, operation.Outcome, "status codes %v", statusCodes)
	}
}
