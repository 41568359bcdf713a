package repolog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRecentPacksAreThoseOfTheRefBetweenTheFloorAndTheState(t *testing.T) {
	var recent RecentPushes
	addPush := func(slot uint64, age time.Duration, refName string) *repostate.Pack {
		operation := &repostate.Operation{Pack: &repostate.Pack{Slot: slot}, Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: refName}}}}
		stamp := repostate.Stamp{Time: repostate.NewTimestamp(time.Unix(1e9, 0).Add(-age))}
		recent.addRecord(&repostate.Record{Slot: slot, Stamp: stamp, Decisions: repostate.DecisionList{{Operation: operation}}}, 1)
		return operation.Pack
	}
	listPacks := func(floor, slot uint64, refName string) []*repostate.Pack {
		return recent.ListPacks(&repostate.State{Metadata: repostate.Metadata{Slot: slot, ValidationFloor: floor}}, refName)
	}
	first, other := addPush(1, maxRecentPushAge+time.Second, "a"), addPush(2, maxRecentPushAge+time.Second, "b")
	second := addPush(3, maxRecentPushAge, "a")
	assert.Equal(t, []*repostate.Pack{second, first}, listPacks(0, 3, "a"))
	assert.Equal(t, []*repostate.Pack{first}, listPacks(0, 2, "a"))
	assert.Equal(t, []*repostate.Pack{second}, listPacks(1, 3, "a"))
	assert.Equal(t, []*repostate.Pack{other}, listPacks(0, 3, "b"))

	third := addPush(4, 0, "a")
	assert.Equal(t, []*repostate.Pack{third, second}, listPacks(0, 4, "a"))
	assert.Len(t, recent.pushesByRefHash, 1)
}
