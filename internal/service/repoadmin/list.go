package repoadmin

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// maxListConcurrency bounds the repositories that one page reads at once.
const maxListConcurrency = 100

// ListQuery selects one page of Limit names. After is the Next of the previous page.
type ListQuery = namescan.Query

// ListPage is a page of repositories, ordered by name followed by "/". Deleted
// and renamed ones count towards the limit, so a short page need not be the last.
type ListPage struct {
	Repositories []*Description
	// Next is empty on the last page.
	Next reponame.Name
}

// List returns one page. Its cost does not depend on the number of repositories, except on those that query.Includes excludes.
func (s *Service) List(ctx context.Context, query ListQuery) (page ListPage, err error) {
	var names []reponame.Name
	for name, err := range namescan.ScanNames(ctx, s.store, query) {
		if err != nil {
			return page, err
		}
		if len(names) == query.Limit {
			page.Next = names[len(names)-1]
			break
		}
		names = append(names, name)
	}
	return s.describePage(ctx, names, page.Next)
}

var prefixSyntax = regexp.MustCompile(`^([A-Za-z0-9._-]+(/[A-Za-z0-9._-]*)?)?$`)

// ParsePrefix normalizes the start of a repository name, which may be empty.
func ParsePrefix(text string) (string, error) {
	trimmed := strings.TrimLeft(text, "/")
	namespace, name, _ := strings.Cut(trimmed, "/")
	if !prefixSyntax.MatchString(trimmed) || max(len(namespace), len(name)) > reponame.MaxSegmentLength || strings.HasPrefix(trimmed, ".") {
		return "", fmt.Errorf("invalid prefix %.220q: expected the start of NAMESPACE/NAME", text)
	}
	return strings.ToLower(trimmed), nil
}
