package ingest

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// maxConfigSize is the size above which a .gitattributes or .lfsconfig blob is ignored.
const maxConfigSize = 1 << 20

// objectReader reads the objects of a push from its pack, or else from the repository. It requires checkClosure to have passed.
type objectReader struct {
	*pendingPush
	entryIndexes map[object.ID]int
	// remainingBytes bounds the work of all reads.
	remainingBytes int64
}

func (p *pendingPush) newObjectReader() *objectReader {
	reader := &objectReader{pendingPush: p, entryIndexes: map[object.ID]int{}, remainingBytes: p.options.Limits.MaxInflatedSize}
	for index, entry := range p.received.getEntries() {
		reader.entryIndexes[entry.ID] = index
	}
	return reader
}

func (r *objectReader) isReceived(id object.ID) bool {
	_, found := r.entryIndexes[id]
	return found
}

func (r *objectReader) readObject(ctx context.Context, id object.ID) (object.Type, []byte, error) {
	index, isReceived := r.entryIndexes[id]
	if !isReceived {
		objectType, content, err := r.basis.objects.ReadObject(ctx, id)
		return objectType, content, cmp.Or(err, ctx.Err(), r.chargeRead(int64(len(content))))
	}
	chain := r.received.listDeltaChain(r.received.Entries[index])
	for _, link := range chain {
		if err := r.chargeRead(link.Size); err != nil {
			return 0, nil, err
		}
	}
	content, err := r.received.readDeltaChain(chain)
	return chain[0].Type, content, cmp.Or(err, ctx.Err())
}

func (r *objectReader) chargeRead(size int64) error {
	if r.remainingBytes -= max(size, minReadCost); r.remainingBytes < 0 {
		return &PackError{&pack.LimitError{Name: pack.LimitInflatedSize, Limit: r.options.Limits.MaxInflatedSize}}
	}
	return nil
}

// readConfigBlob returns nil if the blob id or one of its delta bases in the pack exceeds maxConfigSize.
func (r *objectReader) readConfigBlob(ctx context.Context, id object.ID) ([]byte, error) {
	if index, isReceived := r.entryIndexes[id]; isReceived {
		if slices.ContainsFunc(r.received.listDeltaChain(r.received.Entries[index]), func(link pack.Entry) bool { return link.Size > maxConfigSize }) {
			return nil, ctx.Err()
		}
	} else if infos, err := r.basis.objects.Lookup(ctx, []object.ID{id}); err != nil || infos[0].Size > maxConfigSize {
		return nil, err
	}
	_, content, err := r.readObject(ctx, id)
	return content, err
}

// readRootTreeID returns the tree of the commit id.
func (r *objectReader) readRootTreeID(ctx context.Context, id object.ID) (object.ID, error) {
	_, content, err := r.readObject(ctx, id)
	if err != nil {
		return object.ID{}, err
	}
	commit, err := object.ParseCommit(r.request.Format, content)
	return commit.Tree, err
}
