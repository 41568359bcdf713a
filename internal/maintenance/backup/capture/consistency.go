package capture

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// requirementBatchSize bounds the requirements in memory. A first snapshot has several for every fork.
const requirementBatchSize = 250_000

// requirementQueue holds the requirements that are not yet checked. It is safe for concurrent use.
type requirementQueue struct {
	mutex sync.Mutex
	// spool is a CBOR sequence, or nil if the queue is empty.
	spool *pack.Spool
}

func (q *requirementQueue) add(spoolDirectory string, dependent reponame.Name, requirements []requirement) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, added := range requirements {
		if added.Dependent = cmp.Or(added.Dependent, dependent); q.spool == nil {
			q.spool = pack.NewSpool(spoolDirectory)
		}
		if err := cbor.NewEncoder(q.spool).Encode(added); err != nil {
			return err
		}
	}
	return nil
}

// takeSpool empties the queue, and returns its former content or nil.
func (q *requirementQueue) takeSpool() *pack.Spool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	spool := q.spool
	q.spool = nil
	return spool
}

func (q *requirementQueue) close() {
	if spool := q.takeSpool(); spool != nil {
		_ = spool.Close() // It only frees a temporary file.
	}
}

// meetRequirements captures again each repository that was read too early for a slot of another. The new slots
// have requirements too. But a round reads only what changed during the preceding one, so the rounds shrink.
func (a *attempt) meetRequirements(ctx context.Context) error {
	for spool := a.requirements.takeSpool(); spool != nil; spool = a.requirements.takeSpool() {
		if err := errors.Join(a.meetSpooledRequirements(ctx, spool), spool.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) meetSpooledRequirements(ctx context.Context, spool *pack.Spool) error {
	decoder := cbor.NewDecoder(bufio.NewReaderSize(spool.NewReader(), 1<<20))
	var batch []requirement
	for {
		var next requirement
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return a.meetBatch(ctx, batch)
		} else if err != nil {
			return err
		}
		if batch = append(batch, next); len(batch) == requirementBatchSize {
			if err := a.meetBatch(ctx, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
}

func (a *attempt) meetBatch(ctx context.Context, batch []requirement) error {
	byName := make(map[reponame.Name][]requirement)
	for _, required := range batch {
		byName[required.Repository] = append(byName[required.Repository], required)
	}
	namesByShard := make(map[int][]reponame.Name)
	for name := range byName {
		shardIndex := a.index.FindShard(name)
		namesByShard[shardIndex] = append(namesByShard[shardIndex], name)
	}
	copyInherited := func(ctx context.Context, entry archive.Entry) (archive.Entry, error) {
		return a.copyInheritedFiles(ctx, entry, byName[entry.Name])
	}
	capture := func(ctx context.Context, entry archive.Entry) (archive.Entry, error) {
		return a.captureIfRequired(ctx, entry, byName[entry.Name])
	}
	isSelected := func(shardIndex int) bool { return len(namesByShard[shardIndex]) > 0 }
	return a.updateShards(ctx, isSelected, a.backup.ReadShard, func(ctx context.Context, shardIndex int, _ *archive.Shard, entries archive.Entries) error {
		if err := a.updateEntries(ctx, entries, namesByShard[shardIndex], copyInherited); err != nil {
			return err
		}
		return a.updateEntries(ctx, entries, namesByShard[shardIndex], capture)
	})
}

// captureIfRequired captures the repository of entry again unless it meets requirements. If the holder of a pin then still
// needs what the snapshot does not pin, as it does if one of the logs is damaged or recovered, it must copy those files.
func (a *attempt) captureIfRequired(ctx context.Context, entry archive.Entry, requirements []requirement) (archive.Entry, error) {
	copier, err := a.openCopier(ctx, entry)
	if err != nil {
		return entry, err
	}
	state, hasAllFiles := copier.capturedState, len(copier.manifest.ListLostKeys()) == 0
	unmet := slices.DeleteFunc(slices.Clone(requirements), func(required requirement) bool {
		return required.isMetBy(state) || required.Condition == hasOwnCopies && hasAllFiles
	})
	if len(unmet) == 0 && state.Slot == entry.Slot {
		return entry, nil
	}
	entry, captureErr := copier.captureHead(ctx)
	if captureErr == nil {
		state = copier.replay.State
	}
	var copies []requirement
	for _, required := range requirements {
		if copying, isNeeded := required.newCopyRequirement(state); isNeeded && !required.isMetBy(state) {
			copies = append(copies, copying)
		}
	}
	return entry, cmp.Or(a.requirements.add(a.options.SpoolDirectory, entry.Name, copies), captureErr)
}
