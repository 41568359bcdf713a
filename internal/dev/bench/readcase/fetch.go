package readcase

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/git/pktline"
)

// firstRoundHaveCount is the number of have lines in git's first round of negotiation.
const firstRoundHaveCount = 16

// fetchCase is one fetch command of protocol version 2.
type fetchCase struct {
	name         string
	wants, haves []string
	// isShallow means that the client has haves without their parents.
	isShallow bool
	arguments []string
}

func listFetchCases(r *repository) []Case {
	refs, tip := slices.Concat(r.branches, r.tags), r.firstParents[:1]
	newClone := func(name string, wants []string, arguments ...string) Case {
		return &fetchCase{name: name, wants: wants, arguments: append(arguments, "done")}
	}
	newShallowFetch := func(name, have string, arguments ...string) Case {
		return &fetchCase{name: name, wants: tip, haves: []string{have}, isShallow: true, arguments: append(arguments, "include-tag", "done")}
	}
	newFetch := func(kind string, wantDistance, haveDistance int, arguments ...string) Case {
		haves := r.firstParents[min(haveDistance, len(r.firstParents)-1):]
		return &fetchCase{
			name:  fmt.Sprintf("%s, %d behind", kind, haveDistance-wantDistance),
			wants: []string{r.getAncestor(wantDistance)}, haves: haves[:min(len(haves), firstRoundHaveCount)], arguments: append(arguments, "include-tag"),
		}
	}
	middle := (len(r.firstParents) - 1) / 2
	return []Case{
		newClone("clone", refs),
		newClone("clone, one branch", tip, "include-tag"),
		newClone("clone, blob:none", refs, "filter blob:none"),
		newClone("clone, blob:limit", refs, "filter blob:limit=10k"),
		newClone("clone, tree:0", refs, "filter tree:0"),
		newClone("blobs of a checkout", r.blobs, "filter blob:none"),
		newClone("depth 1", tip, "include-tag", "deepen 1"),
		newClone("depth 1, blob:none", tip, "include-tag", "deepen 1", "filter blob:none"),
		newClone("depth 1, old commit", []string{r.getAncestor(middle)}, "include-tag", "deepen 1"),
		newFetch("fetch", 0, 1),
		newFetch("fetch", 0, 10),
		newFetch("fetch", 0, 100),
		newFetch("fetch", 0, 1000),
		newFetch("fetch", 0, 5000),
		newFetch("fetch blob:none", 0, 300, "filter blob:none"),
		newFetch("fetch old commit", middle, middle+30),
		newShallowFetch("depth 1, 20 behind", r.getAncestor(20), "deepen 1"),
		newShallowFetch("depth 1, 2000 behind", r.getAncestor(2000), "deepen 1"),
		newShallowFetch("shallow fetch, 30 behind", r.getAncestor(30)),
		newClone("depth 1, every branch", r.branches, "include-tag", "deepen 1"),
		newClone("depth 50", tip, "include-tag", "deepen 50"),
		newClone("shallow-since", tip, "include-tag", "deepen-since "+r.recentTime),
		newShallowFetch("deepen by 20", tip[0], "deepen 20", "deepen-relative"),
		newShallowFetch("unshallow", tip[0], fmt.Sprint("deepen ", math.MaxInt32)),
	}
}

func (c *fetchCase) GetName() string { return c.name }

func (c *fetchCase) encodeRequest() []byte {
	request := append(pktline.AppendPacket(nil, "command=fetch\n"), "0001"...)
	addLines := func(prefix string, values ...string) {
		for _, value := range values {
			request = pktline.AppendPacket(request, prefix+value+"\n")
		}
	}
	addLines("", "thin-pack", "no-progress", "ofs-delta")
	addLines("want ", c.wants...)
	addLines("have ", c.haves...)
	if c.isShallow {
		addLines("shallow ", c.haves...)
	}
	addLines("", c.arguments...)
	return append(request, "0000"...)
}

func (c *fetchCase) Send(ctx context.Context, server Server) ([]byte, error) {
	return server.sendRequest(ctx, http.MethodPost, "/"+server.Repository+".git/git-upload-pack", c.encodeRequest())
}

func (c *fetchCase) RunGit(ctx context.Context, git stockgit.Directory) ([]byte, error) {
	return git.ServeFetch(ctx, c.encodeRequest())
}

// Check requires the same shallow lines, and that the client ends up with the same objects.
func (c *fetchCase) Check(ctx context.Context, git stockgit.Directory, actual, expected []byte) error {
	arguments := []string{"rev-list", "--objects", "--no-object-names", "--stdin", "--use-bitmap-index"}
	if c.isShallow {
		arguments[len(arguments)-1] = "--no-walk"
	}
	listing, err := git.RunWithInput(ctx, []byte(strings.Join(c.haves, "\n")), arguments...)
	if err != nil {
		return err
	}
	actualClient, expectedClient := newClient(git, listing), newClient(git, listing)
	if err := cmp.Or(actualClient.receive(ctx, actual), expectedClient.receive(ctx, expected)); err != nil {
		return err
	}
	if !maps.Equal(actualClient.objects, expectedClient.objects) {
		return fmt.Errorf("the client has %d objects afterwards, which differ from git's %d", len(actualClient.objects), len(expectedClient.objects))
	}
	return compareLines(actualClient.shallowLines, expectedClient.shallowLines)
}
