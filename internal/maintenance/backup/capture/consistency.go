package capture

import (
	"bufio"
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
		if added.Dependent = dependent; q.spool == nil {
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
	updateEntry := func(ctx context.Context, entry archive.Entry) (archive.Entry, error) {
		return a.captureIfRequired(ctx, entry, byName[entry.Name])
	}
	isSelected := func(shardIndex int) bool { return len(namesByShard[shardIndex]) > 0 }
	return a.updateShards(ctx, isSelected, func(ctx context.Context, shardIndex int, entries archive.Entries) error {
		return a.updateEntries(ctx, entries, namesByShard[shardIndex], updateEntry)
	})
}

// captureIfRequired captures the repository of entry again unless it meets requirements. A fork whose pin the
// result still lacks, as it does if the log is damaged, must then copy whatever it needs of this repository.
func (a *attempt) captureIfRequired(ctx context.Context, entry archive.Entry, requirements []requirement) (archive.Entry, error) {
	copier, err := a.openCopier(ctx, entry)
	if err != nil {
		return entry, err
	}
	isMet := func(required requirement) bool { return required.isMetBy(copier.replay.State) }
	unmet := slices.DeleteFunc(slices.Clone(requirements), isMet)
	if len(unmet) == 0 && copier.replay.State.Slot == entry.Slot {
		return entry, nil
	}
	for _, required := range unmet {
		if required.Condition == hasOwnCopies {
			copier.files.missingPins = append(copier.files.missingPins, sourcePin{required.Dependent, required.Number})
		}
	}
	entry, captureErr := copier.captureHead(ctx)
	var copies []requirement
	for _, required := range unmet {
		if required.Condition == hasPin && (captureErr != nil || !isMet(required)) {
			copies = append(copies, requirement{Repository: required.Dependent, Condition: hasOwnCopies, Number: required.Number})
		}
	}
	if err := a.requirements.add(a.options.SpoolDirectory, entry.Name, copies); err != nil {
		return entry, err
	}
	return entry, captureErr
}
