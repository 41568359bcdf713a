package uploadpack_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// linearHistory is five commits, <1> to <5>, that each add one file.
type linearHistory struct {
	git     gittest.Git
	commits []object.ID
	store   objstore.Store
	repo    *repository.Repository
}

// storeLinearHistory stores <1> to <storedCount> as refs/heads/main.
func storeLinearHistory(t testing.TB, storedCount int) *linearHistory {
	t.Helper()
	history := &linearHistory{git: gittest.InitGit(t, object.SHA1), store: objstore.NewMemory()}
	var stream strings.Builder
	for i := range 5 {
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> %d +0000\ndata 0\nM 644 inline file%d\ndata 1\n%d\n", 100+i, i, i)
	}
	history.git.Run(t, stream.String(), "fast-import", "--quiet")
	history.commits = history.git.ListIDs(t, "", "rev-list", "--reverse", "main")
	history.repo = repotest.OpenRepository(t, history.store)
	repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/heads/main": history.commits[storedCount-1]})
	return history
}

// expandText replaces "|" with a line feed, <N> with a commit, and <?> with an unknown ID.
func (h *linearHistory) expandText(text string) string {
	pairs := []string{"|", "\n", "<?>", strings.Repeat("f", 40)}
	for i, id := range h.commits {
		pairs = append(pairs, fmt.Sprintf("<%d>", i+1), id.String())
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

func TestConversations(t *testing.T) {
	t.Parallel()
	history, service := storeLinearHistory(t, 5), newService(uploadpack.Options{})
	const fetch, noPack = "command=fetch|0001|", -1
	for name, test := range map[string]struct {
		isStateful        bool
		request, expected string
		objectCount       int
	}{
		"v0 no wants":          {false, "0000", "", noPack},
		"v0 bare pack":         {false, "want <5>|want <5>|0000|done", "NAK", 15},
		"v0 small sideband":    {false, "want <5> side-band|0000|done", "NAK", 15},
		"v0 shallow list only": {false, "want <5>|deepen 2|0000", "shallow <4>|0000", noPack},
		"v0 depth 0":           {false, "want <5>|deepen 0|0000|done", "NAK", 15},
		"v0 depth past root":   {false, "want <2>|deepen 9|0000|done", "0000|NAK", 6},
		"v0 deepen relative": {
			false, "want <5> deepen-relative multi_ack|shallow <4>|deepen 2|0000|have <5>|done",
			"shallow <2>|unshallow <4>|0000|ACK <5> continue|ACK <5>", 4,
		},
		"v0 nothing in common": {false, "want <5> multi_ack_detailed no-done|0000|have <?>|0000", "NAK", noPack},
		"v0 not ready":         {false, "want <2> multi_ack_detailed no-done|0000|have <5>|0000", "ACK <5> common|NAK", noPack},
		"v0 no-done": {
			false, "want <5> multi_ack_detailed no-done side-band-64k|0000|have <3>|0000",
			"ACK <3> common|ACK <3> ready|NAK|ACK <3>", 6,
		},
		"v0 unknown have before the common one": {
			false, "want <5> multi_ack_detailed no-done|0000|have <?>|have <3>|0000", "ACK <3> common|NAK", noPack,
		},
		"v0 unknown have after the common one": {
			false, "want <5> multi_ack_detailed no-done side-band-64k|0000|have <3>|have <?>|0000",
			"ACK <3> common|ACK <3> ready|NAK|ACK <3>", 6,
		},
		"v0 haves without a flush packet": {
			true, "want <5> multi_ack_detailed|0000|have <3>|" + strings.Repeat("have <?>|", 255) + "done",
			"ACK <3> common|ACK <3> ready|ACK <3>", 6,
		},
		"v0 single ack": {true, "want <5>|0000|have <?>|0000|have <3>|have <2>|0000|done", "NAK|ACK <3>", 6},
		"v0 multi_ack": {
			true, "want <5> multi_ack|0000|have <3>|have <?>|0000|done", "ACK <3> continue|ACK <?> continue|NAK|ACK <3>", 6,
		},
		"v0 detailed": {
			true, "want <5> multi_ack_detailed|0000|have <?>|0000|have <4>|0000|done",
			"NAK|ACK <4> common|ACK <4> ready|NAK|ACK <4>", 3,
		},
		"v0 listing only":      {true, "", "", noPack},
		"v2 no arguments":      {false, "command=ls-refs|0000", "<5> HEAD|<5> refs/heads/main|0000", noPack},
		"v2 prefix":            {false, "command=ls-refs|0001|symrefs|ref-prefix HEAD|0000", "<5> HEAD symref-target:refs/heads/main|0000", noPack},
		"v2 no wants":          {false, fetch + "have <1>|0000", "", noPack},
		"v2 nothing in common": {false, fetch + "want <5>|have <?>|0000", "acknowledgments|NAK|0000", noPack},
		"v2 zero have":         {false, fetch + "want <5>|have " + strings.Repeat("0", 40) + "|0000", "acknowledgments|NAK|0000", noPack},
		"v2 ready":             {false, fetch + "want <5>|have <3>|0000", "acknowledgments|ACK <3>|ready|0001|packfile", 6},
		"v2 implied ACK":       {false, fetch + "want <5>|have <3>|have <2>|0000", "acknowledgments|ACK <3>|ready|0001|packfile", 6},
		"v2 up to date":        {false, fetch + "want <3>|have <5>|done|0000", "packfile", 0},
		"v2 wait-for-done":     {false, fetch + "wait-for-done|have <3>|have <?>|0000", "acknowledgments|ACK <3>|0000", noPack},
		"v2 unknown shallow":   {false, fetch + "want <1>|shallow <?>|done|0000", "packfile", 3},
		"v2 deepen-since":      {false, fetch + "want <5>|deepen-since 103|done|0000", "shallow-info|shallow <4>|0001|packfile", 9},
		"v2 several commands": {
			true, "command=ls-refs|0001|ref-prefix refs/|0000|" + fetch + "want <5>|have <?>|0000|" + fetch + "want <5>|have <4>|done|0000|0000",
			"<5> refs/heads/main|0000|acknowledgments|NAK|0000|packfile", 3,
		},
	} {
		t.Run(name, func(t *testing.T) {
			request, serve := uploadpack.Request{}, service.ServeStateless
			if strings.HasPrefix(name, "v2") {
				request = requestV2
			}
			if test.isStateful {
				serve = service.ServeStateful
			}
			var output bytes.Buffer

			require.NoError(t, serve(t.Context(), history.repo, request, strings.NewReader(encodePackets(history.expandText(test.request))), &output))

			actual := decodeResponse(t, output.Bytes())
			text := strings.Join(actual.lines, "\n")
			if test.isStateful { // Remove the advertisement.
				_, text, _ = strings.Cut(text+"\n", "\n0000\n")
			}
			assert.Equal(t, history.expandText(test.expected), strings.TrimSpace(text))
			if test.objectCount == noPack {
				assert.Nil(t, actual.pack)
			} else {
				assert.Equal(t, test.objectCount, actual.countObjects(t))
			}
		})
	}
}

func TestShallowLinesHaveNoLineFeed(t *testing.T) {
	history := storeLinearHistory(t, 5)
	request := encodePackets(history.expandText("want <5>|shallow <5>|deepen 2|0000"))
	var output bytes.Buffer

	require.NoError(t, newService(uploadpack.Options{}).ServeStateless(t.Context(), history.repo, uploadpack.Request{}, strings.NewReader(request), &output))

	assert.Equal(t, history.expandText("0034shallow <4>0036unshallow <5>0000"), output.String())
}

var invalidRequests = map[string]string{
	"command=push|0000":                                         `unknown command "push"`,
	"command=fetch|command=fetch|0000":                          "more than one command",
	"command=fetch|colors=many|0000":                            "unknown capability",
	"command=ls-refs|object-format=sha256|0000":                 "mismatched object format",
	"command=ls-refs|0001|all|0000":                             `unexpected line "all"`,
	"command=fetch|0001|want <5>":                               "unexpected EOF",
	"command=fetch|0001|want <5>|0001":                          "expected a flush packet",
	"command=fetch|0001|want main|0000":                         "invalid sha1 object ID",
	"command=fetch|0001|want <?>|0000":                          "not our ref <?>",
	"command=fetch|0001|want <5>|deepen -1|0000":                "invalid deepen",
	"command=fetch|0001|want <5>|deepen 1|deepen-not main|0000": "cannot be combined",
	"command=fetch|0001|want <5>|deepen-not absent|0000":        "deepen-not is not a ref",
	"command=fetch|0001|want <5>|deepen-not HEAD|0000":          "no commits selected",
	"command=fetch|0001|want <5>|filter sparse:oid=x|0000":      "invalid filter",
	"command=fetch|0001|filter tree:0|filter tree:1|0000":       "more than one filter",
	"command=fetch|0001|" + strings.Repeat("have <?>|", 30):     "negotiation size limit of 1000 bytes",
	"want <5>|0000|want <4>|done":                               "unexpected line",
	"want " + strings.Repeat("1", 64) + "|0000|done":            "mismatched object format",
}

func TestInvalidRequestsGetClearErrors(t *testing.T) {
	t.Parallel()
	history, service := storeLinearHistory(t, 5), newService(uploadpack.Options{MaxNegotiationBytes: 1000})
	for text, expected := range invalidRequests {
		request := uploadpack.Request{}
		if strings.HasPrefix(text, "command") {
			request = requestV2
		}
		actual, err := sendRequest(t, service, history.repo, request, encodePackets(history.expandText(text)))

		assert.ErrorIs(t, err, uploadpack.ErrInvalidRequest, text)
		assert.Contains(t, actual.errorMessage, history.expandText(expected), text)
		assert.Empty(t, actual.lines, text)
	}
}

func TestAbsentRepositoryWritesNothing(t *testing.T) {
	t.Parallel()
	service, repo := newService(uploadpack.Options{}), repotest.OpenRepository(t, objstore.NewMemory())
	var output bytes.Buffer
	for _, err := range []error{
		service.Advertise(t.Context(), repo, uploadpack.Request{}, &output),
		service.Advertise(t.Context(), repo, requestV2, &output),
		service.ServeStateful(t.Context(), repo, requestV2, strings.NewReader(""), &output),
	} {
		assert.ErrorIs(t, err, repository.ErrNotFound)
	}
	assert.Zero(t, output.Len())
}

// FuzzServeStateless requires that any request gets well-formed packets, and no error but the client's own.
func FuzzServeStateless(f *testing.F) {
	history, service := storeLinearHistory(f, 5), newService(uploadpack.Options{ResultCacheBytes: 1 << 20})
	for text := range invalidRequests {
		f.Add(text, strings.HasPrefix(text, "command"))
	}
	f.Add("want <5> multi_ack_detailed no-done thin-pack deepen-relative|shallow <4>|deepen 1|filter tree:2|0000|have <4>|0000", false)
	f.Add("command=fetch|0001|thin-pack|want <5>|have <2>|deepen-since 102|filter combine:blob:limit=1k+tree:1|done|0000", true)
	f.Fuzz(func(t *testing.T, text string, isV2 bool) {
		request := uploadpack.Request{}
		if isV2 {
			request = requestV2
		}
		if _, err := sendRequest(t, service, history.repo, request, encodePackets(history.expandText(text))); err != nil {
			require.ErrorIs(t, err, uploadpack.ErrInvalidRequest)
		}
	})
}
