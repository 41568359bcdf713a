package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The fixture is from release 0.5.0, and has the keys of writeKeyedMerges.
func TestCopyOfAMergeFromBeforeTheUpgradeAppliesNothing(t *testing.T) {
	t.Parallel()
	const name = "fixture/landed"
	cluster, store := startFixtureCluster(t)
	expected, client := loadBucketFixture(t, "testdata/bucket-format-3b.zip", store), newAPIClient(t, cluster)
	body := `{"ref": "main", "sources": ["` + name + `-fork:contribution"], "method": "squash"}`
	response := client.sendRequest("POST /"+name+"/merges", body, "Idempotency-Key", "fork")
	assert.Equal(t, http.StatusGatewayTimeout, response.status, response.body)
	assert.Contains(t, response.body, "outcome_unknown")
	assert.Equal(t, expected.EventCounts[name], countEvents(cluster.NewWorkspace(t), name))

	response = client.sendRequest("POST /"+name+"/merges", body, "Idempotency-Key", "new")
	assert.Contains(t, response.body, "up_to_date")
}
