package collection

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestFloorStaysBelowYoungUploads(t *testing.T) {
	orphan, recentlyRetired := storedObject{key: "orphan", base: 3, isExpired: true}, storedObject{key: "retired", base: 4, isExpired: true}
	manifest := storedObject{key: "manifest", base: 9, isExpired: true, isManifest: true}
	objects := []storedObject{orphan, recentlyRetired, manifest, {key: "blocked", base: 7, isExpired: true}, {key: "young", base: 7}}
	plan := planGarbage(objects, 0, map[string]bool{"retired": true})
	assert.Equal(t, garbagePlan{floor: 4, deletions: []storedObject{orphan, manifest}, deferred: job.Usage{KeyCount: 3}}, plan)
}

func TestOnlyUnprotectedPacksBelowFloorAreDeletable(t *testing.T) {
	state := &repostate.State{Metadata: repostate.Metadata{
		Floor: 5, Packs: []*repostate.Pack{{Key: "live"}}, Retained: []repostate.RetainedPack{{Pack: &repostate.Pack{Key: "pinned"}}},
	}}
	objects := []storedObject{{key: "garbage", base: 4}, {key: "live"}, {key: "pinned"}, {key: "unfenced", base: 5}}
	deletable, err := listDeletable(t.Context(), protection.NewMatcher(nil), objects, state)
	require.NoError(t, err)
	assert.Equal(t, objects[:1], deletable)
}
