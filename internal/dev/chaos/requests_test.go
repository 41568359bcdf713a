package chaos

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/pktline"
)

func TestPossibleResendIsRecordedWithItsActor(t *testing.T) {
	passwords := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		passwords <- password
		_, _ = response.Write(pktline.AppendLine(nil, "\x03error: git may have sent them twice"))
	}))
	defer server.Close()
	traffic := NewTraffic(TrafficOptions{URLs: []string{server.URL}, Token: "first", SecondActorToken: "second"})
	for actor, token := range []string{"first", "second"} {
		var request pushRequest
		request.addUpdate("refs/heads/shared/0", traffic.commits.createCommit(new(packBuilder)), nil)
		traffic.newConflictingClient(actor).sendPush(t.Context(), Repository{Name: "chaos/app"}, &request)

		recorded := traffic.GetOperations()[actor]
		assert.Equal(t, token, <-passwords)
		assert.Equal(t, actor, recorded.Actor)
		assert.Equal(t, historycheck.OutcomeRejected, recorded.Outcome)
		assert.True(t, recorded.IsPossibleResend)
	}
}
