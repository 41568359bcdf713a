package repoadmin_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func listRefNames(i instance, name reponame.Name) (names []string) {
	for _, ref := range i.ListRefs(name) {
		names = append(names, ref.Name)
	}
	return names
}

func TestForkCopiesTheRefsThatMatchItsPatterns(t *testing.T) {
	t.Parallel()
	const main, agent1, agent2, tag = "refs/heads/main", "refs/heads/agent/1", "refs/heads/agent/2", "refs/tags/v1"
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		other.CreateRefs(sourceName, firstCommit, agent1, agent2, main+"tenance", tag)
		for index, test := range []struct {
			patterns, expectedNames []string
			expectedHead            string
		}{
			{[]string{" main\r\n"}, []string{main}, "main"},
			{[]string{"tags/*", "heads/main", main, "absent"}, []string{main, tag}, "main"},
			{[]string{"agent/2", "agent/*", "a*/1"}, []string{agent1, agent2}, "agent/1"},
			{[]string{"refs/*/*1"}, []string{agent1, tag}, "agent/1"},
			{[]string{tag}, []string{tag}, "main"},
		} {
			name := reponame.Name(fmt.Sprint("team/fork-", index))
			options := repoadmin.ForkOptions{RefPatterns: test.patterns, MaxRefCount: 2}
			description, err := other.admin.ForkWithOptions(t.Context(), actor, sourceName, name, options)
			require.NoError(t, err)
			assert.Equal(t, test.expectedNames, listRefNames(other, name))
			assert.Equal(t, test.expectedHead, description.DefaultBranch)
			maintenancetest.RequireIntact(t, store, name)
		}
	})
}

func TestRejectedRefPatternsLeaveNoPin(t *testing.T) {
	t.Parallel()
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		other.CreateRefs(sourceName, firstCommit, "refs/heads/topic")
		for expectedMessage, options := range map[string]repoadmin.ForkOptions{
			"omit it to copy all refs":    {RefPatterns: []string{}},
			"must have 1 to 100 patterns": {RefPatterns: slices.Repeat([]string{"main"}, 101)},
			"invalid ref pattern":         {RefPatterns: []string{"main", ""}},
			"no ref of team/source":       {RefPatterns: []string{"master"}},
			"max-refs":                    {RefPatterns: []string{"*"}, MaxRefCount: 1},
		} {
			_, err := other.admin.ForkWithOptions(t.Context(), actor, sourceName, targetName, options)
			require.ErrorContains(t, err, expectedMessage)
		}
		assert.Empty(t, other.Sync(sourceName).Pins)
		assert.Equal(t, repostate.Absent, other.Sync(targetName).Status)
	})
}

// runWithIdleBranches is runWithSource with branchCount further branches, and a settled source.
func runWithIdleBranches(t *testing.T, branchCount int, test func(t *testing.T, store objstore.Store, other instance)) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		other.CreateRefs(sourceName, firstCommit, maintenancetest.ListIdleBranches(branchCount)...)
		time.Sleep(time.Minute)
		require.NoError(t, other.Open(sourceName).Log.Settle(t.Context()))
		test(t, store, other)
	})
}

func TestCostOfAForkOfOneBranchDoesNotFollowTheOtherRefs(t *testing.T) {
	t.Parallel()
	for _, branchCount := range []int{17_000, 170_000} {
		runWithIdleBranches(t, branchCount, func(t *testing.T, store objstore.Store, _ instance) {
			cold := startInstance(t, store)
			_, err := cold.admin.ForkWithOptions(t.Context(), actor, sourceName, targetName, repoadmin.ForkOptions{RefPatterns: []string{"main"}})
			require.NoError(t, err)
			time.Sleep(time.Minute)
			stats := cold.Recorder.GetStats()
			t.Logf("%d branches: %d requests, %d bytes read, %d written", branchCount, len(stats.Requests), stats.BytesRead, stats.BytesWritten)
			assert.LessOrEqual(t, len(stats.Requests), 16)
			assert.Less(t, stats.BytesWritten, int64(4<<10))
			assert.Less(t, stats.BytesRead, int64(48<<10))
		})
	}
}
