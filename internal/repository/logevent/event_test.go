package logevent_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newID(value byte) object.ID { return object.NewID(bytes.Repeat([]byte{value}, 20)) }

func listExampleEvents() []logevent.Event {
	push := &repostate.Operation{Actor: "agent-7", Pack: &repostate.Pack{Key: "uploads/a/b/1"}, Push: &repostate.Push{
		Options: []string{"task=42", "forged\nslot 9 \x1b[2J"},
		Updates: []repostate.RefUpdate{
			{Name: "refs/heads/new", New: newID(0x11)},
			{Name: "refs/heads/main", Old: newID(0x11), New: newID(0x22), Ancestry: repostate.FastForward},
			{Name: "refs/heads/topic", Old: newID(0x22), New: newID(0x11), Ancestry: repostate.Forced},
			{Name: "refs/heads/old", Old: newID(0x22)},
		},
	}}
	fork := &repostate.Operation{Create: &repostate.Create{Refs: []repostate.Ref{{Name: "refs/heads/main", ID: newID(0x33)}}}}
	return logevent.ListEvents(&repostate.SlotRecord{Slot: 5, Decisions: []repostate.Decision{
		{Operation: push},
		{Operation: fork, Verdict: repostate.Verdict{Code: repostate.AlreadyExists, Message: "repository already exists"}},
		{Operation: &repostate.Operation{Actor: "maintenance", Fence: &repostate.Fence{}}},
	}})
}

func TestFormatText(t *testing.T) {
	var text strings.Builder
	for _, event := range listExampleEvents() {
		text.WriteString(event.FormatText())
	}
	assert.Equal(t, `slot 5  1970-01-01T00:00:00Z  agent-7  push
    refs/heads/new  created at 111111111111
    refs/heads/main  111111111111..222222222222
    refs/heads/topic  222222222222...111111111111 (forced)
    refs/heads/old  deleted, was 222222222222
    option task=42
    option "forged\nslot 9 \x1b[2J"
slot 5  1970-01-01T00:00:00Z  ""  create  already_exists: repository already exists
    refs/heads/main  created at 333333333333
slot 5  1970-01-01T00:00:00Z  maintenance  fence
`, text.String())
}

func TestFormatTextShowsChangedSettings(t *testing.T) {
	configure := &repostate.Configure{Head: "refs/heads/trunk", Protect: []string{"refs/tags/*"}, Unprotect: []string{"refs/heads/main"}}
	events := logevent.ListEvents(&repostate.SlotRecord{Slot: 6, Decisions: []repostate.Decision{{Operation: &repostate.Operation{Actor: "cli", Configure: configure}}}})
	assert.Equal(t, `slot 6  1970-01-01T00:00:00Z  cli  configure
    default branch trunk
    protect refs/tags/*
    unprotect refs/heads/main
`, events[0].FormatText())
}

func TestEncodeJSON(t *testing.T) {
	encoded, err := json.Marshal(listExampleEvents()[1])
	require.NoError(t, err)
	assert.JSONEq(t, `{"slot": 5, "index": 1, "time": "1970-01-01T00:00:00Z", "actor": "", "kind": "create",
		"verdict": "already_exists", "reason": "repository already exists",
		"updates": [{"ref": "refs/heads/main", "old": "`+strings.Repeat("0", 40)+`", "new": "`+strings.Repeat("3", 40)+`"}]}`, string(encoded))
}

func TestUserChangesExcludeRejectionsAndMaintenance(t *testing.T) {
	events := listExampleEvents()
	assert.Equal(t, []bool{true, false, false}, []bool{events[0].IsUserChange(), events[1].IsUserChange(), events[2].IsUserChange()})
}
