package packgen

import (
	"context"
	"sync"

	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
)

// The limits bound the memory and the goroutines of one response: see journal/fetch-encoding.md.
const (
	// maxGroupBytes and maxGroupEntries limit the objects that one goroutine encodes.
	maxGroupBytes   = 1 << 20
	maxGroupEntries = 512
	// maxQueuedBytes limits the objects that are encoded ahead of the output.
	maxQueuedBytes = 16 << 20
	// groupLoadBytes is the usual size of the blocks that a group reads. The
	// groups of a queue must fit the reader's round, which allows 3 to 8.
	groupLoadBytes = 2 << 20
)

// encodeQueue computes the entries of a plan's encodings in parallel, ahead of
// the writer, so that their store reads and their compression overlap.
type encodeQueue struct {
	reader  *packreader.Reader
	permits chan struct{}
	// untaken holds the encodings whose entries are yet to be taken. It is empty if they are recorded.
	untaken []encodingPlan
	// unstarted holds the encodings that follow those of groups.
	unstarted []encodingPlan
	groups    []*encodeGroup
	byteCount int64
	// ready holds the next entries.
	ready   []encodedEntry
	running sync.WaitGroup
}

// encodeGroup is consecutive encodings. Its results may be read once done is closed.
type encodeGroup struct {
	byteCount int64
	done      chan struct{}
	entries   []encodedEntry
	err       error
}

// startGroups fills the queue. The caller must cancel ctx and wait for q.running.
func (q *encodeQueue) startGroups(ctx context.Context) {
	maxGroupCount := int(q.reader.Blocks.GetRoundBytes() / groupLoadBytes)
	for len(q.unstarted) > 0 && len(q.groups) < maxGroupCount && q.byteCount < maxQueuedBytes {
		group, count := &encodeGroup{done: make(chan struct{})}, 0
		for ; count < min(len(q.unstarted), maxGroupEntries) && group.byteCount < maxGroupBytes; count++ {
			group.byteCount += q.unstarted[count].size
		}
		encodings := q.unstarted[:count]
		q.unstarted, q.groups, q.byteCount = q.unstarted[count:], append(q.groups, group), q.byteCount+group.byteCount
		q.running.Go(func() {
			defer close(group.done)
			group.err = panicguard.Wrap(func() (err error) {
				group.entries, err = q.encodeEntries(ctx, encodings)
				return err
			})()
		})
	}
}

func (q *encodeQueue) encodeEntries(ctx context.Context, encodings []encodingPlan) ([]encodedEntry, error) {
	encoder, entries := entryEncoder{reader: q.reader, permits: q.permits}, make([]encodedEntry, len(encodings))
	return entries, q.reader.Blocks.RunBatch(ctx, len(encodings), func(access *blockcache.Access, index int) (err error) {
		entries[index], err = encoder.encodeEntry(ctx, access, &encodings[index])
		return err
	})
}

// takeEntry returns the entry of the next encoding.
func (q *encodeQueue) takeEntry(ctx context.Context) (encodedEntry, error) {
	if len(q.ready) == 0 {
		group := q.groups[0]
		if <-group.done; group.err != nil {
			return encodedEntry{}, group.err
		}
		q.groups[0] = nil
		q.ready, q.groups, q.byteCount = group.entries, q.groups[1:], q.byteCount-group.byteCount
		q.startGroups(ctx)
	}
	entry := q.ready[0]
	q.ready, q.untaken = q.ready[1:], q.untaken[min(1, len(q.untaken)):]
	return entry, nil
}

// discardEntries frees the entries that were computed ahead. startGroups computes them again.
func (q *encodeQueue) discardEntries() {
	if len(q.untaken) > 0 {
		q.running.Wait()
		q.unstarted, q.groups, q.ready, q.byteCount = q.untaken, nil, nil, 0
	}
}
