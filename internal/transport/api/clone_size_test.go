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

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestCloneAfterManyAPICommitsIsNearTheSizeOfGit(t *testing.T) {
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
		gitBytes := len(p.git.Run(t, state.GetHeadID().String()+"\n", "pack-objects", "--revs", "--stdout", "--delta-base-offset", "--no-reuse-delta"))
		require.LessOrEqual(t, float64(clone.Len()), 1.2*float64(gitBytes))
	})
}

func TestCommitReplacesAFileAboveTheLimitOfADeltaBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := ingest.Limits{Limits: pack.Limits{MaxDeltaBaseSize: 1000}}
		instance := maintenancetest.StartInstanceWithOptions(t, objstore.NewMemory(), node.Options{Ingest: ingest.Options{Limits: limits}})
		instance.Push(testRepository, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
		for _, size := range []int{2000, 2001, 900} {
			body := fmt.Sprintf(`{"ref": "main", "old": %q, "message": "m", "changes": [{"path": "data", "content": %q}]}`, instance.Sync(testRepository).GetHeadID(), strings.Repeat("x", size))
			response := sendRequest(t.Context(), instance, http.MethodPost, "/commits", body)
			require.Equal(t, http.StatusCreated, response.Code, response.Body)
		}
	})
}
