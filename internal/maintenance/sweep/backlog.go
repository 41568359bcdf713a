package sweep

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// putBacklogNotice makes the instances that join the round later share the backlog of name.
// Only a restart of all instances that saw its pushes makes that necessary.
func (r sweepRound) putBacklogNotice(ctx context.Context, name reponame.Name) error {
	return objstore.PutShared(ctx, r.Store, keys.GetBacklogNoticeKey(r.start, name), objstore.NewBody([]byte(name)))
}

// followBacklogNotice ignores a notice that is deleted or damaged, since the sweep that stored it repacks the backlog too.
func (r sweepRound) followBacklogNotice(ctx context.Context, key string) {
	content, err := r.Store.Get(ctx, key, objstore.Range{})
	name := reponame.Name(content)
	if err == nil && key == keys.GetBacklogNoticeKey(r.start, name) {
		err = r.compactor.ShareBacklog(ctx, name)
	}
	if !errors.Is(err, objstore.ErrNotFound) {
		r.LogFailure(ctx, "sharing a backlog failed", name, err)
	}
}
