package merge

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

var methodsByName = map[string]repostate.MergeMethod{
	"": repostate.ByMergeCommit, "merge": repostate.ByMergeCommit, "squash": repostate.BySquash,
	"rebase": repostate.ByRebase, "fast_forward": repostate.ByFastForward, "revert": repostate.ByRevert,
}

// ParseMethod returns the method named text. hasCommitText means that the request has a message or an author.
func ParseMethod(text string, hasCommitText bool) (repostate.MergeMethod, error) {
	method, isKnown := methodsByName[strings.ReplaceAll(strings.ToLower(text), "-", "_")]
	switch {
	case !isKnown:
		return 0, fmt.Errorf("invalid method %.40q: expected merge, squash, rebase, fast_forward or revert", text)
	case hasCommitText && (method == repostate.ByRebase || method == repostate.ByFastForward):
		return 0, fmt.Errorf("method %s keeps the messages and authors of the source's commits: omit message and author", text)
	}
	return method, nil
}
