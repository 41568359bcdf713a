package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAPIRefusesTheImportOption(t *testing.T) {
	t.Parallel()
	client, name := newAPIClient(t, GetSharedCluster(t)), NewRepositoryName()
	client.call(http.StatusCreated, "POST ", jsonObject{"name": name})
	id, options := client.commitFile(name, "main", "", "file", "content"), []string{"other", "packlog-import"}
	for endpoint, body := range map[string]jsonObject{
		"commits": {"ref": "topic", "old": "", "message": "Empty", "push_options": options},
		"refs":    {"updates": []jsonObject{{"ref": "topic", "old": "", "new": id}}, "push_options": options},
	} {
		assert.Contains(t, client.call(http.StatusBadRequest, "POST /"+name+"/"+endpoint, body)["message"], "is reserved")
	}
	assert.Len(t, client.get("/"+name+"/refs").getItems("refs"), 1)
}
