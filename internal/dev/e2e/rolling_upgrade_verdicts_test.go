package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// hasRejection reports whether a slot has a verdict whose message contains text.
func (f *mixedFleet) hasRejection(text string) bool {
	for info, err := range objstore.ListAll(f.t.Context(), f.store, objstore.ListQuery{Prefix: keys.GetSlotsPrefix(reponame.Name(f.name))}) {
		require.NoError(f.t, err)
		content, err := f.store.Get(f.t.Context(), info.Key, objstore.Range{})
		require.NoError(f.t, err)
		slot, _ := keys.ParseSlotKey(info.Key)
		record, err := repostate.DecodeRecord(content, slot)
		require.NoError(f.t, err)
		if slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool { return strings.Contains(decision.Verdict.Message, text) }) {
			return true
		}
	}
	return false
}

// runUntilRejection repeats runRound, a race, until the log has a rejection whose message contains text.
func (f *mixedFleet) runUntilRejection(text string, runRound func(round int)) {
	const maxRoundCount = 40
	f.cluster.SetFaults(f.t, faultproxy.Faults{Latency: TestLatency})
	defer f.cluster.SetFaults(f.t, faultproxy.Faults{})
	for round := 0; !f.hasRejection(text); round++ {
		require.Less(f.t, round, maxRoundCount, "no slot has the rejection %q", text)
		runRound(round)
	}
}

// requireIntactForBothReleases also requires that the old release's repair changes no ref.
func (f *mixedFleet) requireIntactForBothReleases() {
	expected := f.requireIntact().ListRefs(".")
	f.operator.Run("", f.oldBinary, "verify", f.name)
	f.operator.Run("", f.oldBinary, "repair", f.name)
	f.startOldServer()
	assert.Equal(f.t, expected, CloneRepository(f.t, f.oldRemote, "--mirror").ListRefs("."))
}

func TestReleaseOfTheSameFormatVerifiesATagWithACheckedCommit(t *testing.T) {
	f := startMixedFleetOf(t, SameFormatReleaseVariable)
	commitID := f.ListRefs(".")["refs/heads/main"]
	f.operator.RunPacklog("repo", "set-rule", f.name, "refs/tags/*", "--require-check=ci")
	f.RunGit("push", f.remote, commitID+":refs/checks/"+commitID+"/ci")
	f.RunGit("tag", "--annotate", "--message=Release", "v1")
	f.RunGit("push", f.remote, "v1")
	f.requireIntactForBothReleases()
}

func TestReleaseOfTheSameFormatVerifiesAMergeOfADeletedSource(t *testing.T) {
	f := startMixedFleetOf(t, SameFormatReleaseVariable)
	client := newAPIClient(t, f.cluster)
	f.runUntilRejection("the source of a merge changed", func(round int) {
		branch := fmt.Sprint("topic-", round)
		sourceID := client.commitFile(f.name, branch, "", branch, "content")
		var merging sync.WaitGroup
		merging.Go(func() {
			client.sendRequest("POST /"+f.name+"/merges", fmt.Sprintf(`{"ref": "main", "sources": [%q]}`, branch))
		})
		time.Sleep(time.Duration(round%8) * 15 * time.Millisecond)
		client.call(http.StatusOK, "POST /"+f.name+"/refs", jsonObject{"updates": []jsonObject{{"ref": branch, "old": sourceID, "new": ""}}})
		merging.Wait()
	})
	f.requireIntactForBothReleases()
}

func TestReleaseOfTheSameFormatVerifiesAnExactRefQuota(t *testing.T) {
	const existingCount = 1100
	f := startMixedFleetOf(t, SameFormatReleaseVariable)
	client, commitID := newAPIClient(t, f.cluster), f.ListRefs(".")["refs/heads/main"]
	createBranches := func(client *apiClient, prefix string, count int) httpResponse {
		updates := make([]jsonObject, count)
		for index := range updates {
			updates[index] = jsonObject{"ref": fmt.Sprint("agent/", prefix, "-", index), "old": "", "new": commitID}
		}
		body, err := json.Marshal(jsonObject{"updates": updates})
		assert.NoError(t, err)
		return client.sendRequest("POST /"+f.name+"/refs", string(body))
	}
	for _, prefix := range []string{"first", "second"} {
		require.Equal(t, http.StatusOK, createBranches(client, prefix, existingCount/2).status)
	}
	f.runUntilRejection("refs that the credential may update", func(round int) {
		maxRefs := fmt.Sprint("--max-refs=", existingCount+round+1)
		limited := client.withToken(f.cluster.CreateToken(t, "--repository", f.name, "--scope=write", "--ref=agent/*", maxRefs))
		var creations sync.WaitGroup
		for index := range 4 {
			creations.Go(func() { createBranches(limited, fmt.Sprint("task-", round, "-", index), 1) })
		}
		creations.Wait()
	})
	f.requireIntactForBothReleases()
}
