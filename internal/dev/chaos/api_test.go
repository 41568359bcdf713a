package chaos

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/pktline"
)

func TestAcceptedAPIUpdateExplainsReportOfPossibleResend(t *testing.T) {
	const report = "\x03error: the outcome of this push is unknown, because the same updates by the same user were just applied, and git may have sent them twice"
	for apiStatus, expected := range map[int]historycheck.Outcome{
		http.StatusOK:       historycheck.OutcomeRejected,
		http.StatusConflict: historycheck.OutcomeInvalid,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/refs") {
				response.WriteHeader(apiStatus)
			} else {
				_, _ = response.Write(pktline.AppendLine(nil, report))
			}
		}))
		sender, repository := NewTraffic(TrafficOptions{URLs: []string{server.URL}}).newClient(0), Repository{Name: fmt.Sprint("chaos/app-", apiStatus)}
		var request pushRequest
		request.addUpdate("refs/heads/shared/0", sender.commits.createCommit(new(packBuilder)), nil)
		sender.sendRefUpdates(t.Context(), repository, &request)
		assert.Equal(t, expected, sender.sendPush(t.Context(), repository, &request), "API status %d", apiStatus)
		server.Close()
	}
}
