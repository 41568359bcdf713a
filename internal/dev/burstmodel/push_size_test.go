package burstmodel

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
)

func TestFetchAwaitsTheMergeOfPushesBelowOneMebibyte(t *testing.T) {
	t.Parallel()
	for assetSize, isAwaited := range map[int]bool{50_000: true, 200_000: true, 950_000: true, 1_100_000: false} {
		t.Run(fmt.Sprint(assetSize), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 0)
				c.assetSize = assetSize
				c.pushWithoutMerges(repository.MinAwaitedPackCount)
				_, repo := c.pickNode(newRandom())
				state, err := repo.SyncExisting(t.Context())
				require.NoError(t, err)
				var tips []object.ID
				for ref := range state.MustViewRefs().All() {
					tips = append(tips, ref.ID)
				}
				assert.Equal(t, isAwaited, repo.PackMerges.ShouldAwaitMerges(state, tips))
			})
		})
	}
}
