package api

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// An API commit stores its files whole, and only a repack computes deltas between them.
func TestCloneAfterManyAPICommitsIsNearTheSizeOfGit(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		p, random := importHistory(t, importedCommit), rand.New(rand.NewPCG(1, 1))
		lines := make([]string, 500)
		for index := range lines {
			lines[index] = fmt.Sprintf("%x\n", random.Uint64())
		}
		for range 40 {
			lines[random.IntN(len(lines))] = fmt.Sprintf("%x\n", random.Uint64())
			body := fmt.Sprintf(`{"ref": "main", "old": %q, "message": "m", "changes": [{"path": "data", "content": %q}]}`, p.instance.Sync(testRepository).GetHeadID(), strings.Join(lines, ""))
			require.Equal(t, http.StatusCreated, sendRequest(t.Context(), p.instance, http.MethodPost, "/commits", body).Code)
		}
		time.Sleep(10 * time.Second) // Background compaction ends.

		state := p.instance.Sync(testRepository)
		query := revwalk.Query{Wants: revwalk.Roots{Commits: []object.ID{state.GetHeadID()}}}
		selection, err := revwalk.NewWalker(p.instance.Open(testRepository).OpenObjects(state)).SelectObjects(t.Context(), query)
		require.NoError(t, err)
		plan, err := packgen.PlanPack(t.Context(), selection.Objects, packgen.Options{OffsetDeltas: true, DeltaHints: selection.DeltaHints})
		require.NoError(t, err)
		var clone bytes.Buffer
		require.NoError(t, plan.Write(t.Context(), &clone))
		p.git.Run(t, clone.String(), "index-pack", "--stdin")
		if gitBytes := len(p.git.Run(t, state.GetHeadID().String()+"\n", "pack-objects", "--revs", "--stdout", "--delta-base-offset", "--no-reuse-delta")); 2*clone.Len() > 3*gitBytes {
			violation = fmt.Errorf("the clone has %d bytes, and git's %d", clone.Len(), gitBytes)
		}
	})
	knownbug.ExpectFailure(t, violation, `^the clone has \d+ bytes`)
}
