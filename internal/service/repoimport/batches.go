package repoimport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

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

// pushHistory stores a long new history in batches, oldest first, by pushes that update no ref. So memory does not
// grow with the source, and a repeated import skips what an interrupted one has stored. It adds that history to planned.haves.
func (i *Importer) pushHistory(ctx context.Context, state *repostate.State, planned *plan) error {
	if i.source.listCommits == nil || i.BatchLimit.ObjectCount == 0 {
		return nil
	}
	spool := pack.NewSpool(i.SpoolDirectory)
	defer spool.Close()
	if err := i.source.listCommits(ctx, planned.wants, planned.haves, i.BatchLimit, spool); err != nil {
		return err
	}
	history, stored := newHistoryScanner(i.source.format, spool.NewReader()), headSet{}
	for commitCount, doneCount := max(i.BatchLimit.ObjectCount/objectsPerFirstCommit, 1), 0; ; {
		commits, err := history.readCommits(commitCount)
		if doneCount += len(commits); err != nil {
			return err
		}
		// The push of the refs takes the history too if that is less than a first batch.
		isLast := len(commits) == 0 || doneCount == len(commits) && len(commits) < commitCount
		if commits, err = i.skipStoredCommits(ctx, state, commits, stored); err != nil || isLast {
			planned.haves = slices.Concat(planned.haves, stored.listIDs())
			return err
		}
		for len(commits) > 0 {
			batch := commits[:min(len(commits), commitCount)]
			heads := maps.Clone(stored)
			heads.addCommits(batch...)
			batchPlan := &plan{wants: heads.listIDs(), haves: slices.Concat(planned.haves, stored.listIDs())}
			if len(batch) > 1 {
				batchPlan.maxObjectCount = i.BatchLimit.ObjectCount
			}
			result, err := i.pushUpdates(ctx, batchPlan, commit.AtSlot(state.Slot))
			if errors.Is(err, errBatchTooLarge) {
				commitCount = len(batch) / 2
				continue
			} else if err != nil {
				return err
			}
			stored, commits, commitCount = heads, commits[len(batch):], i.scaleCommitCount(len(batch), result.Pack)
			i.OnBatch(doneCount - len(commits))
		}
	}
}

var errBatchTooLarge = errors.New("the batch has too many objects")

// checkObjectCount returns errBatchTooLarge if the pack in spool has more than maxCount objects, unless that is 0.
func checkObjectCount(spool *pack.Spool, maxCount int) error {
	var count [4]byte
	if _, err := spool.ReadAt(count[:], pack.HeaderSize-4); err == nil && maxCount > 0 && int(binary.BigEndian.Uint32(count[:])) > maxCount {
		return errBatchTooLarge
	}
	return nil // The push reports a truncated pack.
}

// scaleCommitCount returns the number of commits that fill a batch, if commitCount commits gave the pack stored.
func (i *Importer) scaleCommitCount(commitCount int, stored *repostate.Pack) int {
	ratio := min(maxBatchGrowth, 0.9*float64(i.BatchLimit.ObjectCount)/float64(stored.ObjectCount), float64(i.BatchLimit.ByteCount)/float64(stored.Size))
	return max(int(float64(commitCount)*ratio), 1)
}

// skipStoredCommits returns the commits that state lacks, and adds the others to stored. Live packs hold the whole history of their commits.
func (i *Importer) skipStoredCommits(ctx context.Context, state *repostate.State, commits []listedCommit, stored headSet) (absent []listedCommit, _ error) {
	if state.Format != i.source.format {
		return commits, nil
	}
	ids := make([]object.ID, len(commits))
	for index, listed := range commits {
		ids[index] = listed.id
	}
	infos, err := i.Repository.OpenObjects(state).Lookup(ctx, ids)
	if err != nil {
		return nil, err
	}
	for index, info := range infos {
		if info.IsAbsent() || info.Condemned {
			absent = append(absent, commits[index])
		} else {
			stored.addCommits(commits[index])
		}
	}
	return absent, nil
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
