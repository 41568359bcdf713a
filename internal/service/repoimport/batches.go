package repoimport

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// objectsPerFirstCommit divides BatchLimit.ObjectCount to give the commit count of the first batch.
	objectsPerFirstCommit = 256
	// maxBatchGrowth is the largest ratio between the commit counts of consecutive batches.
	maxBatchGrowth = 8
)

// batch is the pack of consecutive commits.
type batch struct {
	packMeter
	spool *pack.Spool
	// doneCommitCount and headIDs include the commits of all earlier batches.
	doneCommitCount int
	headIDs         []object.ID
	// isStored means that the repository has the commits, but that no ref reaches them.
	isStored bool
}

// pushHistory stores a long new history in batches, oldest first, by pushes that update no ref. So memory does not
// grow with the source, and a repeated import does not upload what an interrupted one has stored. It adds that history to planned.haves.
func (i *Importer) pushHistory(ctx context.Context, state *repostate.State, planned *plan) error {
	if i.BatchLimit.ObjectCount > 0 {
		i.source.indexLargeBundle(ctx, i.BatchLimit, i.SpoolDirectory)
	}
	if i.source.listCommits == nil || i.BatchLimit.ObjectCount == 0 {
		return nil
	}
	spool := pack.NewSpool(i.SpoolDirectory)
	defer spool.Close()
	if err := i.source.listCommits(ctx, planned.wants, planned.haves, i.BatchLimit, spool); err != nil {
		return err
	}
	batches := make(chan *batch) // Git writes the next batch while this one is validated.
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(batches)
		return i.cutHistory(ctx, state, planned, newHistoryScanner(i.source.format, spool.NewReader()), batches)
	})
	group.Go(func() error {
		for next := range batches {
			if err := cmp.Or(i.pushBatch(ctx, state, next), next.spool.Close()); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (i *Importer) pushBatch(ctx context.Context, state *repostate.State, next *batch) error {
	if next.isStored {
		return i.checkStoredBatch(ctx, next.spool)
	}
	_, err := i.pushPack(ctx, &plan{retainedIDs: next.headIDs}, next.spool, commit.AtSlot(state.Slot))
	if err == nil {
		i.OnBatch(next.doneCommitCount)
	}
	return err
}

// cutHistory sends the commits of history to batches.
func (i *Importer) cutHistory(ctx context.Context, state *repostate.State, planned *plan, history historyScanner, batches chan<- *batch) error {
	stored := headSet{}
	for commitCount, doneCount := max(i.BatchLimit.ObjectCount/objectsPerFirstCommit, 1), 0; ; {
		commits, err := history.readCommits(commitCount)
		isShortHistory := doneCount == 0 && len(commits) < commitCount
		if doneCount += len(commits); err != nil || len(commits) == 0 || isShortHistory && i.fitsOnePush(ctx, planned) {
			planned.haves = slices.Concat(planned.haves, stored.listIDs())
			return err
		}
		commits, absentCount, err := i.sortStoredCommitsFirst(ctx, state, commits)
		if err != nil {
			return err
		}
		for len(commits) > 0 {
			storedCount := max(len(commits)-absentCount, 0) // A batch holds either stored or absent commits.
			count, heads := min(cmp.Or(storedCount, len(commits)), commitCount), maps.Clone(stored)
			isRoot := len(planned.haves)+len(stored) == 0
			if isRoot { // It often adds more files than a batch holds, and predicts nothing about its successors.
				count = 1
			}
			heads.addCommits(commits[:count]...)
			next := &batch{spool: pack.NewSpool(i.SpoolDirectory), doneCommitCount: doneCount - len(commits) + count, headIDs: heads.listIDs(), isStored: storedCount > 0}
			if count > 1 {
				next.limit = i.BatchLimit
			}
			err := i.source.writePack(ctx, next.headIDs, slices.Concat(planned.haves, stored.listIDs()), io.MultiWriter(next, next.spool, i.Progress))
			if !isRoot {
				commitCount = next.scaleCommitCount(count, i.BatchLimit)
			}
			if next.exceedsLimit() {
				_ = next.spool.Close() // Its content is discarded.
				continue
			}
			if err != nil {
				return errors.Join(err, next.spool.Close())
			}
			select {
			case batches <- next:
				stored, commits = heads, commits[count:]
			case <-ctx.Done():
				return errors.Join(ctx.Err(), next.spool.Close())
			}
		}
	}
}

// fitsOnePush lets a short catch-up do without a batch, which would make a pruning due.
func (i *Importer) fitsOnePush(ctx context.Context, planned *plan) bool {
	return i.source.writePack(ctx, planned.wants, planned.haves, &packMeter{limit: i.BatchLimit}) == nil
}

// sortStoredCommitsFirst moves the commits that state lacks to the end. Parents still precede their children, since live packs hold the whole history of their commits.
func (i *Importer) sortStoredCommitsFirst(ctx context.Context, state *repostate.State, commits []listedCommit) (sorted []listedCommit, absentCount int, _ error) {
	if state.Format != i.source.format {
		return commits, len(commits), nil
	}
	ids := make([]object.ID, len(commits))
	for index, listed := range commits {
		ids[index] = listed.id
	}
	infos, err := i.Repository.OpenObjects(state).Lookup(ctx, ids)
	if err != nil {
		return nil, 0, err
	}
	var absent []listedCommit
	for index, info := range infos {
		if info.IsAbsent() || info.Condemned {
			absent = append(absent, commits[index])
		} else {
			sorted = append(sorted, commits[index])
		}
	}
	return append(sorted, absent...), len(absent), nil
}

type listedCommit struct {
	id      object.ID
	parents []object.ID
}

// headSet holds the commits of a history that are the parent of none.
type headSet map[object.ID]bool

// addCommits requires that parents precede their children.
func (s headSet) addCommits(commits ...listedCommit) {
	for _, added := range commits {
		for _, parent := range added.parents {
			delete(s, parent)
		}
		s[added.id] = true
	}
}

func (s headSet) listIDs() []object.ID { return slices.SortedFunc(maps.Keys(s), object.ID.Compare) }

// historyScanner parses the output of Source.listCommits.
type historyScanner struct {
	format object.Format
	lines  *bufio.Scanner
}

func newHistoryScanner(format object.Format, input io.Reader) historyScanner {
	lines := bufio.NewScanner(input)
	lines.Buffer(make([]byte, bufio.MaxScanTokenSize), math.MaxInt)
	return historyScanner{format, lines}
}

// readCommits returns fewer than count commits only at the end of the input.
func (s historyScanner) readCommits(count int) (commits []listedCommit, _ error) {
	for len(commits) < count && s.lines.Scan() {
		var ids []object.ID
		for field := range strings.SplitSeq(s.lines.Text(), " ") {
			id, err := s.format.ParseID(field)
			if err != nil {
				return nil, fmt.Errorf("parse the output of git rev-list: %w", err)
			}
			ids = append(ids, id)
		}
		commits = append(commits, listedCommit{ids[0], ids[1:]})
	}
	return commits, s.lines.Err()
}
