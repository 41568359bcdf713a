package gitclient_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/peer"
	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

const repositoryName = "team/project"

// startPeer returns a client of git http-backend, which has one empty repository.
func startPeer(t *testing.T) (*gitclient.Client, *peer.Server) {
	t.Helper()
	server, err := peer.Start()
	require.NoError(t, err)
	client := gitclient.New(gitclient.Options{URLs: []string{server.URL + "/"}})
	t.Cleanup(func() {
		client.Close()
		assert.NoError(t, server.Close())
	})
	require.NoError(t, server.CreateRepository(t.Context(), repositoryName))
	return client, server
}

func importRepository(t *testing.T, client *gitclient.Client) *repogen.Repository {
	t.Helper()
	shape, err := repogen.GetShape("small")
	require.NoError(t, err)
	shape.ObjectCount, shape.BranchCount, shape.FileCount = 500, 30, 50
	repository, err := repogen.Generate(shape, 1)
	require.NoError(t, err)
	require.NoError(t, client.Push(t.Context(), repositoryName, repository.GetImportRequest()).Err)
	return repository
}

func createCommit(t *testing.T, repository *repogen.Repository, agentName string) repogen.Push {
	t.Helper()
	push, err := repository.NewAgent(1, agentName).CreateCommit(repository.GetHeadVersion())
	require.NoError(t, err)
	return push
}

func TestCloneReceivesTheSelectedObjects(t *testing.T) {
	t.Parallel()
	client, server := startPeer(t)
	empty, err := client.Clone(t.Context(), repositoryName, gitclient.FetchOptions{})
	require.NoError(t, err)
	assert.Equal(t, gitclient.CloneResult{Refs: []gitclient.Ref{{Name: "HEAD"}}}, empty)

	repository := importRepository(t, client)
	require.NoError(t, server.Settle(t.Context(), repositoryName))
	var pack bytes.Buffer
	full, err := client.Clone(t.Context(), repositoryName, gitclient.FetchOptions{Output: &pack})
	require.NoError(t, err)
	assert.ElementsMatch(t, append(repository.Refs, gitclient.Ref{Name: "HEAD", ID: repository.GetHead().ID}), full.Refs)
	assert.Equal(t, gitclient.FetchResult{ObjectCount: repository.Counts.Full, PackSize: int64(pack.Len())}, full.FetchResult)

	blobless, err := client.Clone(t.Context(), repositoryName, gitclient.FetchOptions{Filter: "blob:none"})
	require.NoError(t, err)
	assert.Equal(t, repository.Counts.Blobless, blobless.ObjectCount)

	shallow, err := client.Clone(t.Context(), repositoryName, gitclient.FetchOptions{Depth: 1})
	require.NoError(t, err)
	assert.Equal(t, repository.SnapshotCount, shallow.ObjectCount)
	assert.Equal(t, []object.ID{repository.GetHead().ID}, shallow.Shallow)
}

func TestPushDistinguishesOutcomes(t *testing.T) {
	t.Parallel()
	client, _ := startPeer(t)
	repository := importRepository(t, client)
	head := repository.GetHead()
	winner, loser := createCommit(t, repository, "winner"), createCommit(t, repository, "loser")

	result := client.Push(t.Context(), repositoryName, winner.GetRequest(head.Name, head.ID))
	assert.Equal(t, gitclient.PushResult{Outcome: gitclient.OutcomeOK, Advertised: map[string]object.ID{head.Name: head.ID}}, result)

	request := loser.GetRequest(head.Name, head.ID)
	result = client.Push(t.Context(), repositoryName, request)
	assert.Equal(t, gitclient.OutcomeNotSent, result.Outcome)
	require.ErrorIs(t, result.Err, gitclient.ErrStale)

	result = client.SendPush(t.Context(), repositoryName, request)
	assert.Equal(t, gitclient.OutcomeRejected, result.Outcome)
	require.ErrorContains(t, result.Err, "ng "+head.Name)

	request.Updates = append(request.Updates, gitclient.RefUpdate{Name: "refs/heads/new", New: loser.ID})
	assert.Equal(t, gitclient.OutcomePartial, client.SendPush(t.Context(), repositoryName, request).Outcome)

	deletion := gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: "refs/heads/new", Old: loser.ID}}}
	require.NoError(t, client.Push(t.Context(), repositoryName, deletion).Err)
	refs, err := client.ListRefs(t.Context(), repositoryName, "refs/heads/new")
	require.NoError(t, err)
	assert.Empty(t, refs)
}

func TestFetchNegotiates(t *testing.T) {
	t.Parallel()
	client, _ := startPeer(t)
	repository := importRepository(t, client)
	pushed, local := createCommit(t, repository, "pushed"), createCommit(t, repository, "local")
	require.NoError(t, client.Push(t.Context(), repositoryName, pushed.GetRequest("refs/heads/new", object.ID{})).Err)

	request := gitclient.FetchRequest{Wants: []object.ID{pushed.ID}, Haves: []object.ID{repository.GetHead().ID}}
	incremental, err := client.Fetch(t.Context(), repositoryName, request)
	require.NoError(t, err)
	assert.Equal(t, pushed.Counts.Full, incremental.ObjectCount)

	request.Haves = []object.ID{local.ID}
	whole, err := client.Fetch(t.Context(), repositoryName, request)
	require.NoError(t, err)
	assert.Greater(t, whole.ObjectCount, repository.SnapshotCount)

	_, err = client.Fetch(t.Context(), repositoryName, gitclient.FetchRequest{Wants: []object.ID{local.ID}})
	require.ErrorContains(t, err, "not our ref")
}
