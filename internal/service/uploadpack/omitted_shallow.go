package uploadpack

import (
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// goGitHaveLimit is the number of commits of one ref after which go-git 5 sends no further have.
const goGitHaveLimit = 100

// inferOmittedShallow makes the haves of go-git 5 shallow commits if they are all that it has. It lists the history of each
// ref until goGitHaveLimit, an advertised commit, or an absent parent. See journal/bugs/library-corrupts-shallow-clone.md.
func (f *fetch) inferOmittedShallow(ctx context.Context) error {
	if !strings.HasPrefix(f.request.agent, "go-git/5.") || f.request.limitsHistory() || len(f.query.ClientShallow) > 0 ||
		len(f.query.Haves) == 0 || f.receivedHaveCount >= goGitHaveLimit || f.isCommon[f.state.GetHeadID()] {
		return nil
	}
	isAdvertised, err := f.hasAdvertisedHave(ctx)
	if err == nil && !isAdvertised { // The advertisement may be newer than the state.
		if err = f.refreshState(ctx); err == nil {
			isAdvertised, err = f.hasAdvertisedHave(ctx)
		}
	}
	if err == nil && !isAdvertised {
		f.query.ClientShallow = slices.Clone(f.query.Haves)
	}
	return err
}

func (f *fetch) hasAdvertisedHave(ctx context.Context) (isAdvertised bool, _ error) {
	err := f.readRefs(ctx, func(refs repostate.RefView) {
		for ref := range refs.All() {
			if isAdvertised = f.isCommon[ref.ID]; isAdvertised {
				return
			}
		}
	})
	return isAdvertised, err
}
