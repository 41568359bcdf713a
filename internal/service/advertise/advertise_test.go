package advertise_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
)

const cacheSize = 64 << 20

func makeID(seed string) object.ID { return object.SHA1.HashObject(object.TypeBlob, []byte(seed)) }

// applyUpdates returns the state after an accepted push of updates.
func applyUpdates(state *repostate.State, updates ...repostate.RefUpdate) *repostate.State {
	operation := &repostate.Operation{Push: &repostate.Push{Updates: updates}}
	return state.Apply(&repostate.SlotRecord{Slot: state.Slot + 1, Decisions: []repostate.Decision{{Operation: operation}}})
}

// makeState returns a state with branchCount branches and tagCount annotated tags.
func makeState(branchCount, tagCount int) *repostate.State {
	var updates []repostate.RefUpdate
	for index := range branchCount {
		name := fmt.Sprintf("refs/heads/agent-%d/task", index)
		updates = append(updates, repostate.RefUpdate{Name: name, New: makeID(name)})
	}
	for index := range tagCount {
		name := fmt.Sprintf("refs/tags/v%d", index)
		updates = append(updates, repostate.RefUpdate{Name: name, New: makeID(name), Peeled: makeID(name + "^{}")})
	}
	return applyUpdates(&repostate.State{}, updates...)
}

// decodeLines returns the lines of response, with "" for a flush packet.
func decodeLines(t require.TestingT, response *advertise.Response) []string {
	var encoded bytes.Buffer
	size, err := response.WriteTo(&encoded)
	require.NoError(t, err)
	require.Equal(t, response.Size, size)
	var source io.Reader = &encoded
	if response.IsGzip {
		decompressor, err := gzip.NewReader(&encoded)
		require.NoError(t, err)
		decompressor.Multistream(false)
		source = decompressor
	}
	var lines []string
	for reader := pktline.NewReader(source); ; {
		_, line, err := reader.ReadLine()
		if err != nil {
			require.Equal(t, io.EOF, err)
			require.Zero(t, encoded.Len())
			return lines
		}
		lines = append(lines, line)
	}
}

func TestGoGitIsOfferedOneFormat(t *testing.T) {
	for _, userAgent := range []string{"go-git/5.x", "git/1.0", "SSH-2.0-Go"} {
		response := advertise.NewCache(cacheSize).Encode(context.Background(), advertise.PlanPush((&repostate.State{}).MustViewRefs(), advertise.Client{UserAgent: userAgent}, nil, nil))
		require.Equal(t, 1, strings.Count(decodeLines(t, response)[0], "object-format="), userAgent)
	}
}

func TestAbsentRepositoryOffersBothFormatsForPush(t *testing.T) {
	client := advertise.Client{HTTP: true, Version: protocol.Version1}
	response := advertise.NewCache(cacheSize).Encode(context.Background(), advertise.PlanPush((&repostate.State{}).MustViewRefs(), client, protocol.Capabilities{"atomic"}, nil))
	require.Equal(t, []string{
		"# service=git-receive-pack", "", "version 1",
		strings.Repeat("0", 40) + " capabilities^{}\x00atomic object-format=sha1 object-format=sha256 agent=packlog", "",
	}, decodeLines(t, response))
}

func TestFetchAdvertisementHasHeadAndPeeledTags(t *testing.T) {
	const branch, tag = "refs/heads/agent-0/task", "refs/tags/v0"
	cache := advertise.NewCache(cacheSize)
	tagLines := []string{makeID(tag).String() + " " + tag, makeID(tag+"^{}").String() + " " + tag + "^{}"}
	require.Equal(t, []string{
		makeID(branch).String() + " HEAD\x00shallow symref=HEAD:" + branch + " object-format=sha1 agent=packlog",
		makeID(branch).String() + " " + branch, tagLines[0], tagLines[1], "",
	}, decodeLines(t, cache.Encode(t.Context(), advertise.PlanFetch(makeState(1, 1).MustViewRefs(), advertise.Client{}, protocol.Capabilities{"shallow"}))))
	require.Equal(t, []string{tagLines[0] + "\x00object-format=sha1 agent=packlog", tagLines[1], ""},
		decodeLines(t, cache.Encode(t.Context(), advertise.PlanFetch(makeState(0, 1).MustViewRefs(), advertise.Client{}, nil))))
}

func TestListRefsAnnouncesUnbornHead(t *testing.T) {
	cache, state := advertise.NewCache(cacheSize), makeState(0, 0)
	require.Equal(t, []string{"unborn HEAD symref-target:refs/heads/main", ""},
		decodeLines(t, cache.Encode(t.Context(), advertise.PlanList(state.MustViewRefs(), advertise.ListQuery{Symrefs: true, Unborn: true}))))
	require.Equal(t, []string{""}, decodeLines(t, cache.Encode(t.Context(), advertise.PlanList(state.MustViewRefs(), advertise.ListQuery{Symrefs: true}))))
}

func TestListingsMatchNaiveEncodingAcrossUpdates(t *testing.T) {
	cache, state := advertise.NewCache(200<<10), makeState(2500, 300)
	prefixGenerator := rapid.StringMatching(`refs/(heads/(agent-[0-9]{0,3})?|tags/(v[0-9]?)?|a|z)?`)
	rapid.Check(t, func(t *rapid.T) {
		name := fmt.Sprintf("refs/heads/agent-%d/task", rapid.IntRange(1, 3000).Draw(t, "branch"))
		state = applyUpdates(state, repostate.RefUpdate{Name: name, New: makeID(fmt.Sprint(state.Slot))})
		query := advertise.ListQuery{
			Prefixes:    rapid.SliceOfN(prefixGenerator, 1, 4).Draw(t, "prefixes"),
			Peel:        rapid.Bool().Draw(t, "peel"),
			AcceptsGzip: rapid.Bool().Draw(t, "gzip"),
		}
		var expectedListing, expectedAdvertisement []string
		for ref := range state.MustViewRefs().All() {
			line := ref.ID.String() + " " + ref.Name
			expectedAdvertisement = append(expectedAdvertisement, line)
			if query.Peel && !ref.Peeled.IsZero() {
				line += " peeled:" + ref.Peeled.String()
			}
			if slices.ContainsFunc(query.Prefixes, func(prefix string) bool { return strings.HasPrefix(ref.Name, prefix) }) {
				expectedListing = append(expectedListing, line)
			}
		}
		require.True(t, slices.Equal(append(expectedListing, ""), decodeLines(t, cache.Encode(t.Context(), advertise.PlanList(state.MustViewRefs(), query)))))

		expectedAdvertisement[0] += "\x00object-format=sha1 agent=packlog"
		response := cache.Encode(context.Background(), advertise.PlanPush(state.MustViewRefs(), advertise.Client{AcceptsGzip: query.AcceptsGzip}, nil, nil))
		require.Equal(t, query.AcceptsGzip, response.IsGzip)
		require.True(t, slices.Equal(append(expectedAdvertisement, ""), decodeLines(t, response)))
		require.LessOrEqual(t, cache.GetSize(), int64(200<<10))
	})
}

func TestUpdateEncodesOneChunk(t *testing.T) {
	cache, state := advertise.NewCache(cacheSize), makeState(10_000, 0)
	cache.Encode(context.Background(), advertise.PlanPush(state.MustViewRefs(), advertise.Client{AcceptsGzip: true}, nil, nil))
	initialSize := cache.GetSize()
	updated := applyUpdates(state, repostate.RefUpdate{Name: "refs/heads/agent-5/task", New: makeID("new")})
	cache.Encode(context.Background(), advertise.PlanPush(updated.MustViewRefs(), advertise.Client{AcceptsGzip: true}, nil, nil))
	require.Less(t, cache.GetSize()-initialSize, initialSize/25)
	runtime.KeepAlive(state)
}

func TestCacheReleasesChunksOfUnreachableStates(t *testing.T) {
	cache := advertise.NewCache(cacheSize)
	cache.Encode(context.Background(), advertise.PlanPush(makeState(1000, 0).MustViewRefs(), advertise.Client{}, nil, nil))
	require.Eventually(t, func() bool {
		runtime.GC()
		return cache.GetSize() == 0
	}, time.Minute, time.Millisecond)
}

func BenchmarkAdvertisePush(b *testing.B) {
	for _, refCount := range []int{1000, 50_000} {
		for _, acceptsGzip := range []bool{false, true} {
			for name, maxSize := range map[string]int64{"uncached": 0, "one-changed": cacheSize} {
				b.Run(fmt.Sprintf("refs=%d/gzip=%t/%s", refCount, acceptsGzip, name), func(b *testing.B) {
					cache, state := advertise.NewCache(maxSize), makeState(refCount, 0)
					var size int64
					for b.Loop() {
						state = applyUpdates(state, repostate.RefUpdate{Name: "refs/heads/agent-5/task", New: makeID(fmt.Sprint(state.Slot))})
						size, _ = cache.Encode(context.Background(), advertise.PlanPush(state.MustViewRefs(), advertise.Client{AcceptsGzip: acceptsGzip}, nil, nil)).WriteTo(io.Discard)
					}
					b.ReportMetric(float64(size), "response-bytes")
				})
			}
		}
	}
}

// BenchmarkAdvertiseBusyRepository updates 200 of 1,000 active branches per slot, beside 1,050 idle tags.
func BenchmarkAdvertiseBusyRepository(b *testing.B) {
	cache, state := advertise.NewCache(cacheSize), makeState(1000, 1050)
	updates := make([]repostate.RefUpdate, 200)
	for index := range updates {
		updates[index] = repostate.RefUpdate{Name: fmt.Sprintf("refs/heads/agent-%d/task", 5*index), New: makeID(fmt.Sprint(index))}
	}
	var size int64
	for b.Loop() {
		state = applyUpdates(state, updates...)
		size, _ = cache.Encode(context.Background(), advertise.PlanPush(state.MustViewRefs(), advertise.Client{AcceptsGzip: true}, nil, nil)).WriteTo(io.Discard)
	}
	b.ReportMetric(float64(size), "response-bytes")
}
