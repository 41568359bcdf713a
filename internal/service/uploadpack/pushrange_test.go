package uploadpack_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

const (
	packReadLatency = 50 * time.Millisecond
	// manyPackCount is just enough for a busy repository.
	manyPackCount = packlist.MaxQuietPackCount + 6
)

func formatHaves(haves []object.ID) (lines string) {
	for _, have := range haves {
		lines += fmt.Sprintln("have", have)
	}
	return lines
}

// fetchFunc sends the first request of a thin fetch.
type fetchFunc func(t testing.TB, instance *recordedNode, want object.ID, haves ...object.ID) (response, error)

func fetchWithV2(t testing.TB, instance *recordedNode, want object.ID, haves ...object.ID) (response, error) {
	arguments := fmt.Sprintf("thin-pack\nofs-delta\ninclude-tag\nwant %s\n%s", want, formatHaves(haves))
	return sendRequest(t, instance.UploadPack, instance.repo, requestV2, encodeFetch(object.SHA1, arguments))
}

func encodeFetchV0(want object.ID, haves []object.ID) string {
	return encodePackets(fmt.Sprintf("want %s multi_ack_detailed thin-pack ofs-delta include-tag\n0000\n%sdone\n", want, formatHaves(haves)))
}

func fetchWithStatelessV0(t testing.TB, instance *recordedNode, want object.ID, haves ...object.ID) (response, error) {
	return sendRequest(t, instance.UploadPack, instance.repo, uploadpack.Request{}, encodeFetchV0(want, haves))
}

func fetchWithStatefulV0(t testing.TB, instance *recordedNode, want object.ID, haves ...object.ID) (response, error) {
	var output bytes.Buffer
	err := instance.UploadPack.ServeStateful(t.Context(), instance.repo, uploadpack.Request{}, strings.NewReader(encodeFetchV0(want, haves)), &output)
	return decodeResponse(t, output.Bytes()), err
}

// measureFetch requires a response with exactly the objects that want adds to base, and returns its reads of packs.
func measureFetch(t testing.TB, fetch fetchFunc, instance *recordedNode, want, base repogen.Version, otherHaves ...object.ID) storetest.Stats {
	t.Helper()
	instance.packReads.Reset()
	received, err := fetch(t, instance, want.ID, append(otherHaves, base.ID)...)
	require.NoError(t, err)
	require.Equal(t, want.Counts.Full-base.Counts.Full, received.countObjects(t))
	return instance.packReads.GetStats()
}

func runAtTenTimesThePacks(t *testing.T, test func(t *testing.T, b *busyRepository)) {
	for _, packCount := range []int{manyPackCount, 10 * manyPackCount} {
		t.Run(fmt.Sprint(packCount, " packs"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, newBusyRepository(t, packCount, packReadLatency)) })
		})
	}
}

func TestFetchOfRecentPushesReadsOnlyTheirUploads(t *testing.T) {
	runAtTenTimesThePacks(t, func(t *testing.T, b *busyRepository) {
		const assetSize = 200 << 10
		_, err := fetchWithV2(t, b.follower, b.generated.GetHead().ID) // It caches the segment, which has the client's versions of rewritten files.
		require.NoError(t, err)
		var unknown []object.ID
		for index := range 15 {
			unknown = append(unknown, object.SHA1.HashObject(object.TypeCommit, fmt.Append(nil, index)))
		}
		for name, test := range map[string]struct {
			fetch      fetchFunc
			pushCount  int
			otherHaves []object.ID
		}{
			"one": {fetchWithV2, 1, nil}, "five": {fetchWithV2, 5, nil}, "unknown-haves": {fetchWithV2, 1, unknown}, "v0": {fetchWithStatelessV0, 1, unknown},
		} {
			versions := b.pushBranch(name, b.generated.GetHeadVersion(), 2*test.pushCount, assetSize)
			b.mergeUploads()

			reads := measureFetch(t, test.fetch, b.follower, versions[2*test.pushCount], versions[test.pushCount], test.otherHaves...)

			assert.Len(t, reads.Requests, 2*test.pushCount, name)
			assert.Equal(t, 1, reads.RoundTrips, name)
			assert.Less(t, reads.BytesRead, int64(test.pushCount*(assetSize+96<<10)), name)
		}
	})
}

// These fetches find their commits in the newest merged packs.
func TestOtherFetchesOfRecentCommitsReadOnlyTheNewestPacks(t *testing.T) {
	runAtTenTimesThePacks(t, func(t *testing.T, b *busyRepository) {
		head := b.generated.GetHeadVersion()
		topic := b.pushBranch("topic", head, 30, 0)
		b.push(gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: b.generated.GetHead().Name, Old: head.ID, New: topic[20].ID}}})
		b.mergeUploads()
		for name, test := range map[string]struct {
			fetch      fetchFunc
			want, base repogen.Version
			isCold     bool
		}{
			"default branch": {fetch: fetchWithV2, want: topic[20], base: topic[10]},
			"stateful v0":    {fetch: fetchWithStatefulV0, want: topic[30], base: topic[29]},
			"cold instance":  {fetch: fetchWithV2, want: topic[3], base: topic[2], isCold: true},
		} {
			instance := b.follower
			if test.isCold {
				require.NoError(t, b.writer.Repositories.Open(busyName).Log.Settle(t.Context()))
				instance = b.startRecordedNode()
			}

			reads := measureFetch(t, test.fetch, instance, test.want, test.base)

			assert.LessOrEqual(t, len(reads.Requests), packlist.NewestPackCount+8, name)
			assert.LessOrEqual(t, reads.RoundTrips, 3, name)
		}
	})
}

func TestFetchOfABranchOnAnOlderBranchOfTheClientSendsOnlyItsPushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		head := b.generated.GetHeadVersion()
		older := b.pushBranch("older", head, 2, 0)
		require.NoError(t, b.writer.Repositories.Open(busyName).Log.Settle(t.Context()))
		b.follower = b.startRecordedNode()
		newer := b.pushBranch("newer", older[2], 2, 0)

		measureFetch(t, fetchWithV2, b.follower, newer[2], older[2], head.ID)
	})
}

func TestDeletedUploadsAreReadFromTheLivePacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		versions := b.pushBranch("topic", b.generated.GetHeadVersion(), 4, 0)
		for _, upload := range b.mergeUploads() {
			require.NoError(t, b.store.Delete(t.Context(), upload.Key))
		}

		measureFetch(t, fetchWithV2, b.follower, versions[4], versions[1])
		next, err := b.generated.NewAgent(1, "topic").CreateCommit(versions[4])
		require.NoError(t, err)
		require.Equal(t, repostate.Verdict{}, b.tryPush(b.follower.Node, next.GetRequest("refs/heads/topic", versions[4].ID)).Verdict)
	})
}

// The follower has the uploads in its index and in its cache.
func TestDroppedObjectsAreNeitherServedNorBuiltOn(t *testing.T) {
	for name, dropObjects := range map[string]func(b *busyRepository, tip object.ID){
		"pruning": func(b *busyRepository, tip object.ID) {
			b.push(gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: "refs/heads/topic", Old: tip}}})
			b.collect(maintenance.Policy{Grace: time.Nanosecond, Exhaustive: true})
		},
		"a new repository of the name": func(b *busyRepository, _ object.ID) {
			b.submit(repostate.Operation{Delete: &repostate.Delete{}})
			b.push(b.generated.GetImportRequest())
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBusyRepository(t, manyPackCount, packReadLatency)
				versions := b.pushBranch("topic", b.generated.GetHeadVersion(), 3, 0)
				measureFetch(t, fetchWithV2, b.follower, versions[3], versions[0])
				dropObjects(b, versions[3].ID)
				b.addCopies(1, manyPackCount)
				b.readState(b.follower.Node)
				require.Greater(t, b.follower.repo.Log.RecentPushes.CountPushes(), 3)

				_, err := fetchWithV2(t, b.follower, versions[3].ID, versions[1].ID)
				require.ErrorContains(t, err, "not our ref")
				result := b.tryPush(b.follower.Node, gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: "refs/heads/restored", New: versions[3].ID}}})
				require.False(t, result.Verdict.IsAccepted())
			})
		})
	}
}

func TestPushCopiesTheCondemnedObjectsOfIndexedUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		versions := b.pushBranch("topic", b.generated.GetHeadVersion(), 3, 0)
		b.mergeUploads()
		measureFetch(t, fetchWithV2, b.follower, versions[3], versions[0])
		state := b.readState(b.writer)
		b.submit(repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{state.Packs[len(state.Packs)-1].Key}}})
		b.readState(b.follower.Node)

		result := b.tryPush(b.follower.Node, gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: "refs/heads/copy", New: versions[3].ID}}})

		require.Equal(t, repostate.Verdict{}, result.Verdict)
		require.NotNil(t, result.Pack)
		require.EqualValues(t, versions[3].Counts.Full-versions[0].Counts.Full, result.Pack.ObjectCount)
	})
}

// BenchmarkFetchOfAPush measures a fetch on a state that no earlier request has used, as on one of many instances.
func BenchmarkFetchOfAPush(b *testing.B) {
	for _, packCount := range []int{65, 290, 5000} {
		b.Run(fmt.Sprint(packCount, " merged packs"), func(b *testing.B) {
			busy := newBusyRepository(b, packCount, 0)
			versions := busy.pushBranch("topic", busy.generated.GetHeadVersion(), 1, 0)
			agent, tip := busy.generated.NewAgent(1, "topic"), versions[1]
			agent.HasRealisticSizes = true
			var readCount int
			for b.Loop() {
				b.StopTimer()
				next, err := agent.CreateCommit(tip)
				require.NoError(b, err)
				busy.push(next.GetRequest("refs/heads/topic", tip.ID))
				b.StartTimer()
				readCount += len(measureFetch(b, fetchWithV2, busy.follower, next.Version, tip).Requests)
				tip = next.Version
			}
			b.ReportMetric(float64(readCount)/float64(b.N), "reads/op")
		})
	}
}
