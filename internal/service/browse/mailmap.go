package browse

import (
	"context"

	"github.com/veltrane/packlog/internal/git/mailmap"
)

// ReadMailmap returns the .mailmap file of the default branch, which git uses in a bare repository.
func (r *Reader) ReadMailmap(ctx context.Context) (mailmap.Map, error) {
	if r.state.GetHeadID().IsZero() {
		return mailmap.Map{}, nil
	}
	head, err := r.readCommit(ctx, r.state.GetHeadID())
	if err != nil {
		return mailmap.Map{}, err
	}
	file, err := r.findPath(ctx, head.Tree, ".mailmap")
	if err != nil || !file.isBlob() {
		return mailmap.Map{}, err
	}
	content, _, err := r.readText(ctx, file.ID)
	if err == nil {
		err = r.retainMemory(mailmap.EstimateMemory(content))
	}
	if err != nil {
		return mailmap.Map{}, err
	}
	return mailmap.Parse(string(content)), nil
}
