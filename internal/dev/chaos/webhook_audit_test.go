package chaos

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/historycheck"
)

func TestAuditReportsAMissingOrChangedWebhook(t *testing.T) {
	key := messageKey{"chaos/app", 1}
	logged := map[messageKey]string{key: "[1]"}
	require.NoError(t, compareMessages(map[messageKey]webhookMessage{key: {events: "[1]"}}, logged))
	require.Error(t, compareMessages(map[messageKey]webhookMessage{key: {events: "[2]"}}, logged))
	require.Error(t, compareMessages(nil, logged))
}

func TestAuditRequiresAWebhookForEachAcknowledgedPush(t *testing.T) {
	traffic := NewTraffic(TrafficOptions{})
	var request pushRequest
	created := traffic.commits.createCommit(&request.pack)
	request.addUpdate("refs/heads/a", nil, created)
	operation := request.newOperation(Repository{Name: "chaos/app"})
	operation.Outcome = historycheck.OutcomeOK
	messages := map[messageKey]webhookMessage{{"chaos/app", 1}: {events: fmt.Sprintf(`[{"updates": [{"ref": "refs/heads/a", "new": "%s"}]}]`, created.id)}}

	traffic.operations = append(traffic.operations, operation)
	require.NoError(t, traffic.findAcknowledgedUpdates(messages))
	traffic.operations = append(traffic.operations, operation)
	require.ErrorContains(t, traffic.findAcknowledgedUpdates(messages), "no webhook has the update of refs/heads/a")
}
