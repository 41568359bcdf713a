package advertise_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
)

// listNarrowed returns the names of the advertised refs, and the IDs of the ".have" lines.
func listNarrowed(t rapid.TB, state *repostate.State, patterns ...string) (names, haves []string) {
	listing := advertise.PlanPush(state.MustViewRefs(), advertise.Client{}, nil, patterns)
	lines := decodeLines(t, advertise.NewCache(cacheSize).Encode(context.Background(), listing))
	for index, line := range lines[:len(lines)-1] {
		line, _, hasCapabilities := strings.Cut(line, "\x00")
		require.Equal(t, index == 0, hasCapabilities)
		if id, name, _ := strings.Cut(line, " "); name == ".have" {
			haves = append(haves, id)
		} else {
			names = append(names, name)
		}
	}
	return names, haves
}

func TestNarrowedAdvertisementHasEveryWritableRefOnce(t *testing.T) {
	state := makeState(700, 40)
	patternGenerator := rapid.StringMatching(`refs/(\*|tags/v1\*?|heads/agent-[0-2]{0,2}(\*|/\*|/task|/task\*|\*1/task))`)
	rapid.Check(t, func(t *rapid.T) {
		patterns := rapid.SliceOfN(patternGenerator, 1, 4).Draw(t, "patterns")
		var expected []string
		for ref := range state.MustViewRefs().All() {
			if ref.Name == state.Head || !ref.Peeled.IsZero() || slices.ContainsFunc(patterns, func(pattern string) bool { return refname.Match(pattern, ref.Name) }) {
				expected = append(expected, ref.Name)
			}
		}
		names, _ := listNarrowed(t, state, patterns...)
		require.Equal(t, expected, names)
	})
}

func TestNarrowedAdvertisementHasLikelyBases(t *testing.T) {
	const simple, protected, newest = "refs/heads/develop", "refs/heads/team/release/a-long-name", "refs/heads/other-agent/with/a/long/name"
	createRef := func(state *repostate.State, name string) *repostate.State {
		return applyUpdates(state, repostate.RefUpdate{Name: name, New: makeID(name)})
	}
	state := createRef(createRef(makeState(1, 0), simple), protected)
	for index := range 500 {
		state = createRef(state, fmt.Sprint("refs/heads/old/", index))
	}
	state = new(repostate.State).ApplyCheckpoint(createRef(state, newest).NewCheckpoint(0))
	state.Protected = []string{"refs/heads/team/release/*"}
	_, haves := listNarrowed(t, state, "refs/heads/agent-7/*")
	require.Subset(t, haves, []string{makeID(simple).String(), makeID(protected).String(), makeID(newest).String()})
	require.Less(t, len(haves), 130)

	// The objects of a deleted branch may be pruned, so a pusher must send them.
	_, haves = listNarrowed(t, applyUpdates(state, repostate.RefUpdate{Name: simple, Old: makeID(simple)}), "refs/heads/agent-7/*")
	require.NotContains(t, haves, makeID(simple).String())
}
