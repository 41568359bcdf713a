package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestLogPrintsTheObjectsOfTheFeed(t *testing.T) {
	push := &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/heads/main"}, {Name: "refs/heads/topic"}}}
	record := &repostate.SlotRecord{Slot: 7, Decisions: []repostate.Decision{{Operation: &repostate.Operation{Push: push}}}}
	expected, err := json.Marshal(logevent.ListFeedEvents(record)[0])
	require.NoError(t, err)
	var output strings.Builder
	command := logCommand{outputFlags: outputFlags{JSON: true}}
	require.NoError(t, command.printEvent(&console{Stdout: &output}, logevent.ListEvents(record)[0]))
	require.JSONEq(t, string(expected), output.String())
}
