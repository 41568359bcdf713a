package readcase

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// apiCase is one read of the JSON API.
type apiCase struct {
	name string
	// path follows that of the repository.
	path          string
	readsAllPages bool
	gitArguments  []string
	// listActual and listExpected reduce the two answers to the lines that must be equal.
	listActual, listExpected func(answer []byte) ([]string, error)
}

func listAPICases(r *repository) []Case {
	file := r.paths[len(r.paths)/2]
	newHistory := func(name, query string, readsAllPages bool, arguments ...string) Case {
		return &apiCase{name, "commits?" + query, readsAllPages, append([]string{"log", "--format=raw"}, arguments...), listCommits, findAll(`(?m)^commit (\w+)`)}
	}
	newListing := func(name, path string, arguments ...string) Case {
		return &apiCase{name, path + "&limit=1000", true, arguments, listEntries, findAll(`(\w{40})(?:\t| \w\x00)([^\x00]+)`)}
	}
	newChanges := func(distance int) Case {
		from := r.getAncestor(distance)
		return newListing(fmt.Sprintf("changes, %d behind", distance), "changes?from="+from, "diff-tree", "-r", "-z", from, "HEAD")
	}
	newPathHistory := func(name, path string) Case {
		// Git selects merges by another rule.
		return &apiCase{
			name, "commits?limit=1000&path=" + url.QueryEscape(path), true, []string{"log", "--format=raw", "--full-history", "--", path},
			listCommitsWithoutMerges, findAll(`(?m)^commit (\w+)\ntree \w+\n(?:parent \w+\n)?author`),
		}
	}
	listWhole := func(answer []byte) ([]string, error) { return []string{string(answer)}, nil }
	return []Case{
		&apiCase{"refs", "refs?limit=1000", true, []string{"show-ref", "--dereference"}, findAll(`"id": ?"(\w+)"`), findAll(`(?m)^(\w+) [^^\n]+$`)},
		&apiCase{"commit", "commits/HEAD", false, []string{"cat-file", "commit", "HEAD"}, findAll(`"tree": ?"(\w+)"`), findAll(`^tree (\w+)`)},
		newHistory("commits, first page", "limit=100", false, "-100"),
		newHistory("commits, all pages", "limit=1000", true),
		newHistory("commits, all pages of 100", "limit=100", true),
		newPathHistory("commits of a file", file),
		newPathHistory("commits of a directory", strings.Split(file, "/")[0]),
		newListing("directory", "tree?recursive=false", "ls-tree", "-z", "HEAD"),
		&apiCase{"recursive tree", "tree?recursive=true&limit=1000", true, []string{"ls-tree", "-z", "-r", "-l", "HEAD"}, listEntries, findAll(`(\w{40}) +\S+\t([^\x00]+)`)},
		newChanges(1),
		newChanges(1000),
		&apiCase{"raw file", "raw?path=" + url.QueryEscape(file), false, []string{"cat-file", "blob", "HEAD:" + file}, listWhole, listWhole},
		&apiCase{"archive", "archive", false, []string{"archive", "--worktree-attributes", "--format=tar.gz", "-1", "HEAD"}, listArchive, listArchive},
	}
}

func (c *apiCase) GetName() string { return c.name }

// Send concatenates the pages.
func (c *apiCase) Send(ctx context.Context, server Server) (answer []byte, _ error) {
	for cursorParameter := ""; ; {
		body, err := server.sendRequest(ctx, http.MethodGet, gitclient.RepositoriesPath+server.Repository+"/"+c.path+cursorParameter, nil)
		answer = append(answer, body...)
		if err != nil || !c.readsAllPages {
			return answer, err
		}
		var current page
		if err := json.Unmarshal(body, &current); err != nil || current.NextCursor == "" {
			return answer, err
		}
		cursorParameter = "&cursor=" + current.NextCursor
	}
}

func (c *apiCase) RunGit(ctx context.Context, git stockgit.Directory) ([]byte, error) {
	return git.RunWithInput(ctx, nil, c.gitArguments...)
}

func (c *apiCase) Check(_ context.Context, _ stockgit.Directory, actual, expected []byte) error {
	actualLines, actualErr := c.listActual(actual)
	expectedLines, expectedErr := c.listExpected(expected)
	return cmp.Or(actualErr, expectedErr, compareLines(actualLines, expectedLines))
}
