package layouts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

type listedItem struct{ ID, Path string }

// listPages returns the IDs of the commits, or the paths of the changes or tree entries, in all pages of a listing.
func (s *schedule) listPages(query string) (values []string) {
	for cursor := ""; ; {
		var page struct {
			Commits, Changes, Entries []listedItem
			NextCursor                string `json:"next_cursor"`
		}
		require.NoError(s.t, json.Unmarshal(s.callAPI(http.MethodGet, fmt.Sprint(s.name, "/", query, cursor), nil), &page))
		for _, commit := range page.Commits {
			values = append(values, commit.ID)
		}
		for _, item := range slices.Concat(page.Changes, page.Entries) {
			values = append(values, item.Path)
		}
		if cursor = "&cursor=" + url.QueryEscape(page.NextCursor); page.NextCursor == "" {
			return values
		}
	}
}

func (s *schedule) compareListing(query string, gitArguments ...string) {
	expected := s.history.listFields(gitArguments...)
	query += fmt.Sprint("&limit=", min(1+len(expected)/pickElement(s.random, 1, 5), 1000))
	require.Equal(s.t, strings.Join(expected, "\n"), strings.Join(s.listPages(query), "\n"), query)
}

func (s *schedule) compareAPIReads() {
	commits := s.history.listCommits()
	for _, to := range []string{"HEAD", s.history.pickCommit(commits), s.history.pickCommit(commits)} {
		from, path := s.history.pickCommit(commits), s.history.pickPath()
		s.compareListing("commits?revision="+to+"&path="+path, "rev-list", to, "--", path)
		s.compareListing("changes?from="+from+"&to="+to, "diff", "--name-only", "--no-renames", from, to)
		s.compareListing("tree?recursive=true&revision="+to, "ls-tree", "-r", "--name-only", to)
		if !s.history.hasClockSkew {
			s.compareListing("commits?revision="+to+"&exclude="+from, "rev-list", to, "^"+from)
			s.compareListing("commits?revision="+to+"&exclude="+from+"&path="+path, "rev-list", from+".."+to, "--", path)
		}
	}
}

// mergeBranch merges a commit into the default branch through the API, and copies the result into the reference.
func (s *schedule) mergeBranch() {
	branch := s.history.getDefaultBranch()
	s.history.addCommits("merged", s.history.pickCommit(s.history.listCommits()), 1)
	s.pushRefs()
	var response struct{ Results []struct{ Status string } }
	path := fmt.Sprint(s.name, "/merges", pickElement(s.random, "", fmt.Sprint("?observed_slot=", s.readState().Slot)))
	s.endPausedJob()
	body := s.callAPI(http.MethodPost, path, map[string]any{"ref": branch, "sources": []string{"merged"}})
	require.NoError(s.t, json.Unmarshal(body, &response))
	expected, _, err := s.history.TryRun(s.t, "", "merge-tree", "--write-tree", branch, "merged")
	require.Equal(s.t, err != nil, response.Results[0].Status == "conflict", "%s\n%s", expected, body)
	s.history.Run(s.t, "", "fetch", "--no-tags", s.getURL(), branch+":"+branch)
	if err == nil {
		require.Equal(s.t, expected, s.history.Run(s.t, "", "rev-parse", branch+"^{tree}"))
	}
}
