package uploadpack_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

const storeLatency = 55 * time.Millisecond

func TestStaleInstanceSyncsWhenItMust(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		request           uploadpack.Request
		body, expectedEnd string
	}{
		"listing":         {requestV2, "command=ls-refs|0001|ref-prefix refs/heads/new|0000", "<5> refs/heads/new|0000"},
		"unknown want":    {requestV2, "command=fetch|0001|want <5>|done|0000", "packfile"},
		"push.negotiate":  {requestV2, "command=fetch|0001|wait-for-done|have <5>|0000", "ACK <5>|0000"},
		"deepen-not":      {requestV2, "command=fetch|0001|want <3>|deepen-not old|done|0000", "shallow <2>|0001|packfile"},
		"v0 earlier ACKs": {uploadpack.Request{}, "want <3> multi_ack_detailed|0000|have <5>|done", "ACK <5> common|ACK <5>"},
	} {
		t.Run(name, func(t *testing.T) {
			history := storeLinearHistory(t, 3)
			repotest.CreateRefs(t, repotest.OpenRepository(t, history.store), history.git,
				map[string]object.ID{"refs/heads/new": history.commits[4], "refs/heads/old": history.commits[0]})

			actual, err := sendRequest(t, newService(uploadpack.Options{}), history.repo, test.request, encodePackets(history.expandText(test.body)))

			require.NoError(t, err)
			assert.Regexp(t, history.expandText(test.expectedEnd)+"$", strings.Join(actual.lines, "\n"))
		})
	}
}

func TestSingleBranchCloneIncludesNewTag(t *testing.T) {
	t.Parallel()
	history := storeLinearHistory(t, 5)
	history.git.Run(t, "", "-c", "user.name=T", "-c", "user.email=t@example.com", "tag", "--message=tag", "new", history.commits[0].String())
	repotest.CreateRefs(t, repotest.OpenRepository(t, history.store), history.git,
		map[string]object.ID{"refs/tags/new": history.git.ResolveRevision(t, "new")})

	actual, err := sendRequest(t, newService(uploadpack.Options{}), history.repo, requestV2, history.encodeFetch("want <1>|include-tag"))

	require.NoError(t, err)
	assert.Equal(t, 4, actual.countObjects(t), "a commit, its tree, its blob and the tag")
}

func TestSyncForTagsOverlapsPackRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := storeLinearHistory(t, 5)
		store := storetest.NewRecorder(history.store, storeLatency)
		repo := repotest.OpenRepository(t, store)
		_, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		store.Reset()

		actual, err := sendRequest(t, newService(uploadpack.Options{}), repo, requestV2, history.encodeFetch("want <5>|deepen 1|include-tag"))

		require.NoError(t, err)
		assert.Equal(t, 7, actual.countObjects(t))
		assert.Equal(t, 1, store.GetStats().RoundTrips)
	})
}

func TestStatefulCloneSyncsOnceForItsCapabilitiesAndEachCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, history := newService(uploadpack.Options{}), storeLinearHistory(t, 5)
		store := storetest.NewRecorder(history.store, storeLatency)
		repo, fetch := repotest.OpenRepository(t, store), history.encodeFetch("want <5>|deepen 1|include-tag")
		_, err := sendRequest(t, service, repo, requestV2, fetch)
		require.NoError(t, err)
		store.Reset()

		input := strings.NewReader(encodePackets("command=ls-refs\n0000\n") + fetch)
		require.NoError(t, service.ServeStateful(t.Context(), repo, requestV2, input, io.Discard))

		assert.Equal(t, 3, store.GetStats().RoundTrips)
	})
}

func TestWarmInstanceSendsNoStoreRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newService(uploadpack.Options{})
		history := storeLinearHistory(t, 5)
		store := storetest.NewRecorder(history.store, storeLatency)
		repo := repotest.OpenRepository(t, store)
		_, err := sendRequest(t, service, repo, requestV2, history.encodeFetch("want <5>"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		store.Reset()

		_, err = sendRequest(t, service, repo, requestV2, history.encodeFetch("want <4>|have <2>"))

		require.NoError(t, err)
		assert.Empty(t, store.GetStats().Requests)
	})
}

func TestWarmInstanceAdvertisesCapabilitiesAfterOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, store := newService(uploadpack.Options{}), storetest.NewRecorder(storeLinearHistory(t, 5).store, storeLatency)
		repo := repotest.OpenRepository(t, store)
		require.NoError(t, service.Advertise(t.Context(), repo, requestV2, io.Discard))
		time.Sleep(time.Second)
		store.Reset()

		require.NoError(t, service.Advertise(t.Context(), repo, requestV2, io.Discard))

		assert.Equal(t, 1, store.GetStats().RoundTrips)
	})
}

func TestCachedStateOfDeletedRepositoryExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newService(uploadpack.Options{})
		history := storeLinearHistory(t, 5)
		result, err := repotest.OpenRepository(t, history.store).Log.Submit(t.Context(), repostate.Operation{ValidatedAt: history.repo.Log.NewCursor().State.Slot, Delete: &repostate.Delete{}}, nil)
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted())
		time.Sleep(11 * time.Second)

		actual, err := sendRequest(t, service, history.repo, requestV2, history.encodeFetch("want <5>"))

		assert.ErrorIs(t, err, repository.ErrNotFound)
		assert.Equal(t, "ERR repository not found\n", actual.errorMessage)
	})
}

func TestFetchSurvivesPruningOfAcknowledgedHave(t *testing.T) {
	t.Parallel()
	for _, arguments := range []string{
		"have <5>|have <1>|",
		"have <5>|have <1>|done|",
		// In these the view moves to fresh state after it has found <5>.
		"deepen-not old|have <5>|have <1>|done|",
		"deepen 2147483647|shallow <5>|have <?>|have <1>|done|",
	} {
		history := storeLinearHistory(t, 2)
		for index := 2; index < 5; index++ {
			repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{fmt.Sprint("refs/heads/", index): history.commits[index]})
		}
		// The stale instance has read the pack of <5>, but not that of its parent.
		stale := repotest.OpenRepository(t, history.store)
		state, err := stale.Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		_, err = stale.OpenObjects(state).ReadCommits(t.Context(), []object.ID{history.commits[1], history.commits[4]}, 0)
		require.NoError(t, err)
		pruneToFirstPack(t, history, state)
		repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/tags/old": history.commits[0]})

		body := encodeFetch(object.SHA1, history.expandText("want <2>|"+arguments))
		actual, err := sendRequest(t, newService(uploadpack.Options{}), stale, requestV2, body)

		if assert.NoError(t, err, arguments) {
			assert.Equal(t, 3, actual.countObjects(t), arguments)
		}
	}
}

// pruneToFirstPack deletes every ref but main, and every pack of state but the first.
func pruneToFirstPack(t *testing.T, history *linearHistory, state *repostate.State) {
	t.Helper()
	push, keys := &repostate.Push{}, []string{}
	for ref := range state.MustViewRefs().All() {
		if ref.Name != state.Head {
			push.Updates = append(push.Updates, repostate.RefUpdate{Name: ref.Name, Old: ref.ID})
		}
	}
	for _, pack := range state.Packs[1:] {
		keys = append(keys, pack.Key)
	}
	for _, operation := range []repostate.Operation{
		{Push: push}, {Condemn: &repostate.Condemn{Inputs: keys}}, {Retire: &repostate.Retire{Inputs: keys}},
	} {
		operation.ValidatedAt = history.repo.Log.NewCursor().State.Slot
		result, err := history.repo.Log.Submit(t.Context(), operation, nil)
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted(), result.Verdict)
	}
	require.NoError(t, history.store.Delete(t.Context(), keys...))
}

// The 60 commits of the uncompacted half are in 15 uploads. A walk that read
// them one after another would need more than 15 round trips.
func TestColdFetchOverlapsStoreReads(t *testing.T) {
	t.Parallel()
	history := repotest.GenerateHistory(t, repotest.HistoryOptions{Seed: 1, CommitCount: 120})
	bucket := repotest.StoreHistory(t, history, 60)
	wantTip := fmt.Sprintf("want %s\n", history.Commits[119])
	for name, arguments := range map[string]string{
		"full":        gittest.FormatLines("want ", history.Commits),
		"one branch":  wantTip,
		"depth 1":     wantTip + "deepen 1\n",
		"depth 50":    wantTip + "deepen 50\n",
		"incremental": wantTip + fmt.Sprintf("thin-pack\nhave %s\n", history.Commits[70]),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				service := newService(uploadpack.Options{})
				store := storetest.NewRecorder(bucket, storeLatency)

				_, err := sendRequest(t, service, repotest.OpenRepository(t, store), requestV2, encodeFetch(object.SHA1, arguments+"done\n"))

				require.NoError(t, err)
				assert.LessOrEqual(t, store.GetStats().RoundTrips, 7)
			})
		})
	}
}
