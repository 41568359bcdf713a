package repoadmin

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestUnpromotedUpdatesAreShownOnlyWhilePromotionsReplaceRepacks(t *testing.T) {
	segment, err := trailer.Write(t.Context(), new(bytes.Buffer), trailer.Input{Pack: objstore.NewBody(new(packtest.Builder).BuildPack()), Graph: &trailer.GraphInput{}})
	require.NoError(t, err)
	promoted, backlog := &repostate.Pack{Summary: segment.Summary, IsPromoted: true}, &repostate.Pack{Size: buildqueue.MaxSegmentSize + 1}
	isShown := func(packs ...*repostate.Pack) bool {
		description, err := describeResult("acme/app", &repostate.State{Metadata: repostate.Metadata{Packs: packs}}, nil)
		require.NoError(t, err)
		return description.UnpromotedUpdates != nil
	}
	assert.True(t, isShown(segment, promoted, backlog))
	assert.False(t, isShown(promoted, segment, backlog))
	assert.False(t, isShown(promoted))
}
