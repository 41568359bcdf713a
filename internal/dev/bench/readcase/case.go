// Package readcase lists every kind of fetch and API read of a repository, each
// with the git command that does the same, and compares the answers.
package readcase

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// Case is one read request.
type Case interface {
	GetName() string
	// Send returns the server's answer.
	Send(ctx context.Context, server Server) ([]byte, error)
	// RunGit returns git's answer.
	RunGit(ctx context.Context, git stockgit.Directory) ([]byte, error)
	// Check compares the results of Send and RunGit.
	Check(ctx context.Context, git stockgit.Directory, actual, expected []byte) error
}

// Server is a repository on one instance.
type Server struct {
	Client     *gitclient.Client
	Repository string
}

func (s Server) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	header := http.Header{"Git-Protocol": {"version=2"}, "Content-Type": {"application/x-git-upload-pack-request"}}
	var answer bytes.Buffer
	err := s.Client.SendHTTP(ctx, method, path, header, bytes.NewReader(body), &answer)
	return answer.Bytes(), err
}

// repository holds the names that the cases of one repository refer to.
type repository struct {
	// firstParents holds the default branch's commit, and then its first-parent ancestors.
	firstParents   []string
	branches, tags []string
	// blobs and paths describe the files of the default branch.
	blobs, paths []string
	// recentTime is the Unix time of the 100th first-parent ancestor.
	recentTime string
}

// getAncestor returns the oldest first-parent ancestor if there are fewer than distance.
func (r *repository) getAncestor(distance int) string {
	return r.firstParents[min(distance, len(r.firstParents)-1)]
}

// ListCases returns the cases for a SHA-1 repository whose HEAD has a parent. The first is a full clone.
func ListCases(ctx context.Context, git stockgit.Directory) (_ []Case, resultErr error) {
	listLines := func(arguments ...string) []string {
		output, err := git.Run(ctx, arguments...)
		resultErr = cmp.Or(resultErr, err)
		return strings.FieldsFunc(output, func(character rune) bool { return character == '\n' || character == 0 })
	}
	r := &repository{firstParents: listLines("rev-list", "--first-parent", "HEAD")}
	if len(r.firstParents) < 2 {
		return nil, cmp.Or(resultErr, errors.New("the default branch must have at least 2 commits"))
	}
	r.branches, r.tags = listLines("rev-parse", "--branches"), listLines("rev-parse", "--tags")
	r.recentTime = strings.Join(listLines("log", "-1", "--format=%ct", r.getAncestor(100)), "")
	for _, line := range listLines("ls-tree", "-r", "-z", "HEAD") {
		attributes, path, _ := strings.Cut(line, "\t")
		if fields := strings.Fields(attributes); fields[1] == "blob" {
			r.blobs, r.paths = append(r.blobs, fields[2]), append(r.paths, path)
		}
	}
	if len(r.paths) == 0 {
		return nil, cmp.Or(resultErr, errors.New("the default branch has no file"))
	}
	return append(listFetchCases(r), listAPICases(r)...), resultErr
}
