package historycheck

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runSearch runs the search of one group without the other rules.
func runSearch(ctx context.Context, operations []*Operation, group string, refNames []string) (isLinearized bool, maxCandidateCount int) {
	groupSearch := newSearch(newRecord("", slices.Clone(operations)).buildSteps(group, refNames))
	for _, due := range groupSearch.listRequiredSteps() {
		if !groupSearch.advanceTo(ctx, due) {
			return false, maxCandidateCount
		}
		maxCandidateCount = max(maxCandidateCount, len(groupSearch.candidates))
	}
	return true, maxCandidateCount
}

// maxExpectedCandidateCount bounds the search's work without a clock. A missing reduction exceeds it or times out.
const maxExpectedCandidateCount = 300

func requireSearchResult(t *testing.T, expected bool, operations []*Operation) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), searchTimeout)
	defer cancel()
	isLinearized, maxCandidateCount := runSearch(ctx, operations, hotGroup, listRefNames(hotGroup, MaxGroupSize))
	require.NoError(t, ctx.Err())
	require.Equal(t, expected, isLinearized)
	require.LessOrEqual(t, maxCandidateCount, maxExpectedCandidateCount)
}

// findStaleListing returns the index of a listing of hotGroup late in operations, and a copy that has
// the answer of a listing which ended more than maxStall earlier.
func findStaleListing(t *testing.T, operations []*Operation) (index int, stale *Operation) {
	isHotListing := func(operation *Operation) bool { return operation.Kind == KindList && operation.Prefix == hotGroup }
	first := operations[slices.IndexFunc(operations, isHotListing)]
	index = slices.IndexFunc(operations, func(operation *Operation) bool {
		return isHotListing(operation) && operation.Call > first.Return+maxStall && !maps.Equal(operation.Refs, first.Refs)
	})
	require.Positive(t, index)
	stale = new(*operations[index])
	stale.Refs = first.Refs
	return index, stale
}

func TestHotGroupIsDecided(t *testing.T) {
	for name, traffic := range map[string]workload{
		"overlapping changes of protection": {clientCount: 600, duration: time.Minute, stallPercent: 1, hasOwnBranches: true},
		"unknown outcomes":                  {clientCount: 600, duration: time.Minute, stallPercent: 1, unknownPercent: 30},
		"most outcomes unknown":             {clientCount: 1000, duration: 45 * time.Second, unknownPercent: 90},
		"most operations stall":             {clientCount: 2000, duration: 4 * time.Minute, stallPercent: 50, unknownPercent: 10},
		"repeated outages":                  {clientCount: 2000, duration: 3 * time.Minute, unknownPercent: 10, outagePeriod: maxStall + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			operations := traffic.generateHistory(t)
			requireSearchResult(t, true, operations)
			assert.Empty(t, Check(operations))

			index, stale := findStaleListing(t, operations)
			operations[index] = stale
			requireSearchResult(t, false, operations)
			assert.Contains(t, getSearchViolation(t, operations), "> "+strings.SplitAfter(stale.String(), "]")[0])
		})
	}
}

func TestManyWinnersOfOneRaceAreNamed(t *testing.T) {
	final := refs{}
	operations := []*Operation{newListing(200, 201, final)}
	for value := range Value(2000) {
		ref := listRefNames(hotGroup, MaxGroupSize)[value%MaxGroupSize]
		operations, final[ref] = append(operations, newPush(1, 100, OutcomeOK, Update{ref, Absent, value + 1})), value+1
	}
	assert.Contains(t, getSearchViolation(t, operations), "500 of 500 successors")
}

func TestPendingListingThatBlocksAPushIsNamed(t *testing.T) {
	operations := []*Operation{
		newListing(1, 100, refs{"g/b": 2}), newPush(2, 3, OutcomeOK, Update{"g/a", Absent, 1}),
		newPush(4, 5, OutcomeOK, Update{"g/b", Absent, 2}), newListing(101, 102, refs{"g/a": 1, "g/b": 2}),
	}
	assert.Regexp(t, `this operation requires: .* list \[0 2\]`, getSearchViolation(t, operations))
}

// getSearchViolation returns the detail of the first violation of RuleLinearizable.
func getSearchViolation(t *testing.T, operations []*Operation) string {
	t.Helper()
	violations := Check(operations)
	index := slices.IndexFunc(violations, func(violation Violation) bool { return violation.Rule == RuleLinearizable })
	require.GreaterOrEqual(t, index, 0, "violations: %v", violations)
	return violations[index].Detail
}
