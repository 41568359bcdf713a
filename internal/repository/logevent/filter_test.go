package logevent_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestEveryFilterSelectsAReset(t *testing.T) {
	otherPush := logevent.NewFeedEvent(logevent.Event{Slot: 1, Actor: "other", Kind: "push", Updates: []logevent.RefUpdate{{Ref: "refs/heads/other"}}})
	operation := repostate.Operation{Reset: &repostate.Reset{}}
	reset := logevent.NewFeedEvent(logevent.Event{Slot: 2, Actor: "operator", Kind: operation.GetKind()})
	for _, filter := range []logevent.Filter{{Actor: "agent"}, {RefPattern: "refs/heads/main"}, {Actor: "agent", RefPattern: "refs/heads/main"}} {
		page := filter.SelectEvents(logevent.Page{Events: []logevent.FeedEvent{otherPush, reset}})
		assert.Equal(t, []logevent.FeedEvent{reset}, page.Events, "%+v", filter)
	}
}
