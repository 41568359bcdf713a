package repoadmin

import (
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// parseMissingLFSPolicy returns nil if text is empty.
func parseMissingLFSPolicy(name reponame.Name, text string) (parsed *repostate.MissingLFSPolicy, err error) {
	for _, policy := range []repostate.MissingLFSPolicy{repostate.RejectMissingLFS, repostate.AllowMissingLFS} {
		if strings.EqualFold(text, policy.String()) {
			return &policy, nil
		}
	}
	if text != "" {
		err = newRejection(name, repostate.Invalid, `missing_lfs_objects is %.40q: expected "reject" or "allow"`, text)
	}
	return nil, err
}
