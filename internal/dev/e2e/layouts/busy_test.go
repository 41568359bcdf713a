package layouts

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// Both instances read recent objects from uploads, which the other steps replace, condemn, delete and outdate.
func TestRandomLayoutsOfABusyRepositoryMatchGit(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := startSchedule(t, seed)
			s.pushInitialHistory()
			for range *stepCount {
				if s.runRandomStep(); s.random.IntN(2) == 0 {
					s.warmIndexes()
					s.pushAndFetchTopic()
				}
			}
			s.finishSchedule()
		})
	}
}

// warmIndexes pushes copies of the newest objects until the index of each instance is warm, and then deletes their refs.
func (s *schedule) warmIndexes() {
	const pushesPerRound = 128
	for !s.hasWarmIndexes() {
		// A slow push that creates a deleted ref again with its former value is refused as a late write.
		prefix := "refs/copies/" + rand.Text() + "/"
		ids := s.history.ListIDs(s.t, "", "rev-list", "--objects", "--no-object-names", "--filter=blob:limit=10k", "--max-count=3", "--branches")
		var blobs []object.ID
		for line := range strings.Lines(s.history.Run(s.t, joinIDs(ids[:min(len(ids), 100)]), "cat-file", "--batch-check=%(objecttype) %(objectname)")) {
			if text, isBlob := strings.CutPrefix(strings.TrimSpace(line), "blob "); isBlob {
				id, err := s.history.Format.ParseID(text)
				require.NoError(s.t, err)
				blobs = append(blobs, id)
			}
		}
		copies := s.history.Run(s.t, joinIDs(append(blobs, ids[0])), "pack-objects", "--stdout")
		var pushes sync.WaitGroup
		for index := range pushesPerRound {
			pushes.Go(func() {
				writer := s.instances[index%len(s.instances)].Load()
				request := ingest.Request{Format: s.history.Format, Pack: strings.NewReader(copies), Updates: []repostate.RefUpdate{{Name: fmt.Sprint(prefix, index), New: ids[0]}}}
				result, err := writer.Ingester.Push(s.t.Context(), writer.Repositories.Open(s.name), request)
				assert.True(s.t, err == nil && result.Verdict.IsAccepted(), "%v %v", err, result.Verdict)
			})
		}
		pushes.Wait()
		require.False(s.t, s.t.Failed())
	}
	s.pushRefs()
}

func joinIDs(ids []object.ID) string {
	var lines strings.Builder
	for _, id := range ids {
		fmt.Fprintln(&lines, id)
	}
	return lines.String()
}

func (s *schedule) hasWarmIndexes() bool {
	for index := range s.instances {
		log := s.instances[index].Load().Repositories.Open(s.name).Log
		state, err := log.ReadState(s.t.Context(), repolog.Fresh)
		require.NoError(s.t, err)
		if !log.RecentPushes.GetUploads(state).IsWarm() {
			return false
		}
	}
	return true
}

// pushAndFetchTopic makes the clients follow a branch, some pushes behind.
func (s *schedule) pushAndFetchTopic() {
	if len(s.clients) == 0 {
		s.cloneRepository()
	}
	branch, base := fmt.Sprint("agent", s.random.IntN(2)), s.history.pickCommit(s.history.listCommits())
	for range 3 {
		for range pickElement(s.random, 1, 1, 3) {
			s.history.addCommits(branch, base, pickElement(s.random, 1, 1, 3))
			s.pushRefs()
			base = branch
		}
		if len(s.clients) > 0 {
			options := pickElement(s.random, "fetch", "fetch", "fetch --depth=1", "-c protocol.version=0 fetch")
			s.runInPair(s.clients[len(s.clients)-1], fmt.Sprintf("%s --update-head-ok --no-tags origin +refs/heads/%[2]s:refs/heads/%[2]s", options, branch))
		}
	}
}
