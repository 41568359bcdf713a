package chaos

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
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

func TestRefusalOfALateWriteNeedsAFault(t *testing.T) {
	traffic, operation := NewTraffic(TrafficOptions{}), &historycheck.Operation{Instance: "paused"}
	setOutcome(operation, &protocol.RemoteError{Message: "internal error; nothing was changed"})
	assert.Equal(t, historycheck.OutcomeInvalid, operation.Outcome)

	setOutcome(operation, &protocol.RemoteError{Message: "the server was delayed, and the push could undo a change of its refs; nothing was changed"})
	assert.Equal(t, historycheck.OutcomeUnknown, operation.Outcome)
	traffic.operations, traffic.faultPeriods = []*historycheck.Operation{operation}, []*faultPeriod{{url: "other"}}
	assert.Len(t, traffic.ListUnexplainedFailures(), 1)
	traffic.faultPeriods[0].url = "paused"
	assert.Empty(t, traffic.ListUnexplainedFailures())
}

func TestNoFaultExcusesTheRefusalOfNewCommitsAsLate(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write(pktline.AppendLine(nil, "\x03error: "+lateWriteMessage+"; "+unchangedMessage))
	}))
	defer server.Close()
	traffic := NewTraffic(TrafficOptions{URLs: []string{server.URL}})
	var request pushRequest
	request.addUpdate("refs/heads/shared/0", nil, traffic.commits.createCommit(&request.pack))
	for _, expected := range []historycheck.Outcome{historycheck.OutcomeInvalid, historycheck.OutcomeExcused} { // The second is a copy.
		assert.Equal(t, expected, traffic.newConflictingClient(0).sendPush(t.Context(), Repository{Name: "chaos/app"}, &request))
	}
}

func TestRefusalOfALatePushNeedsARecentChangeOfItsRefs(t *testing.T) {
	newPush := func(ref string, outcome historycheck.Outcome, returnTime time.Duration) *historycheck.Operation {
		return &historycheck.Operation{Kind: historycheck.KindPush, Updates: []historycheck.Update{{Ref: ref}}, Outcome: outcome, Call: returnTime - time.Second, Return: returnTime}
	}
	refused := newPush("refs/heads/main", historycheck.OutcomeExcused, time.Minute)
	refused.Error = lateWriteMessage + "; " + unchangedMessage
	for other, expectedCount := range map[*historycheck.Operation]int{
		newPush("refs/heads/main", historycheck.OutcomeOK, 50*time.Second):       0,
		newPush("refs/heads/main", historycheck.OutcomeOK, 40*time.Second):       1,
		newPush("refs/heads/main", historycheck.OutcomeOK, 70*time.Second):       1,
		newPush("refs/heads/main", historycheck.OutcomeRejected, 50*time.Second): 1,
		newPush("refs/heads/topic", historycheck.OutcomeOK, 50*time.Second):      1,
	} {
		traffic := NewTraffic(TrafficOptions{})
		traffic.operations, traffic.faultPeriods = []*historycheck.Operation{refused, other}, []*faultPeriod{{start: 50 * time.Second, end: time.Minute}}
		assert.Len(t, traffic.ListUnexplainedFailures(), expectedCount, other)
	}
}
