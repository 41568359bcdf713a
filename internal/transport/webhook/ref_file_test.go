package webhook

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestMessageOfAForkWithARefFileIsTruncated(t *testing.T) {
	id := object.SHA1.HashObject(object.TypeCommit, nil)
	create := &repostate.Create{Settings: repostate.Settings{Head: "refs/heads/main"}, Refs: []repostate.Ref{{Name: "refs/heads/main", ID: id}, {Name: "refs/tags/v1", ID: id}}}
	create.DetachRefs("acme/fork", 0)
	record := &repostate.SlotRecord{Slot: 1, Decisions: repostate.DecisionList{{Operation: &repostate.Operation{Create: create}}}}
	var content payload
	require.NoError(t, json.Unmarshal(newMessage("acme/fork", record).body, &content))
	require.True(t, content.Truncated)
	require.Empty(t, content.Events)
}
