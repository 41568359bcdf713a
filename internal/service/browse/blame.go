package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// memoryPerBlamedLine covers a BlameRange for each line, in the growing slices of splitRanges and of the result.
const memoryPerBlamedLine = 96

// BlameRange is consecutive lines of a file that one commit added together. Indexes start at 0.
type BlameRange struct {
	*BlameOrigin
	Index, LineCount int32
	// OriginalIndex locates the lines in the BlameOrigin.
	OriginalIndex int32
}

// BlameOrigin is a version of a file.
type BlameOrigin struct {
	Commit object.ID
	Path   string
}

// ListBlamedCommits returns the commits of ranges, sorted and each once.
func ListBlamedCommits(ranges []BlameRange) []object.ID {
	isBlamed := map[object.ID]bool{}
	for _, lines := range ranges {
		isBlamed[lines.Commit] = true
	}
	return slices.SortedFunc(maps.Keys(isBlamed), object.ID.Compare)
}

// suspect is a version of the file, and the lines that its commit may have added.
type suspect struct {
	commit *revwalk.Commit
	file   Entry
	ranges []BlameRange
}

// blamer passes lines from each version to those of its parents, as "git blame" does.
type blamer struct {
	*Reader
	walker  *revwalk.Walker
	finders map[string]*revwalk.ChangeFinder
	// suspects is ordered by commit time, so that a version usually has all its lines before its turn.
	suspects []*suspect
	result   []BlameRange
}

// BlameFile returns the origin of the lines of file in commit with the indexes start to end, which is excluded.
func (r *Reader) BlameFile(ctx context.Context, commit object.ID, file Entry, start, end int) ([]BlameRange, error) {
	ctx = r.withCommitBudget(ctx)
	b := &blamer{Reader: r, walker: revwalk.NewWalker(r.objects), finders: map[string]*revwalk.ChangeFinder{}}
	content, isText, err := r.readText(ctx, file.ID)
	if !isText {
		return nil, cmp.Or(err, fmt.Errorf("%w: path %.200q is binary, or exceeds 16 MiB or 500,000 lines", ErrWrongType, file.Path))
	}
	if end = min(end, linediff.CountLines(content)); start < end {
		if err = r.retainMemory(memoryPerBlamedLine * int64(end-start)); err == nil {
			err = b.addSuspect(ctx, commit, file, []BlameRange{{Index: int32(start), OriginalIndex: int32(start), LineCount: int32(end - start)}})
		}
	}
	for err == nil && len(b.suspects) > 0 {
		newest := b.suspects[len(b.suspects)-1]
		b.suspects = b.suspects[:len(b.suspects)-1]
		err = b.examineSuspect(ctx, newest)
	}
	return joinRanges(b.result), err
}

func (b *blamer) addSuspect(ctx context.Context, commit object.ID, file Entry, ranges []BlameRange) error {
	if len(ranges) == 0 {
		return nil
	}
	if b.finders[file.Path] == nil {
		b.finders[file.Path] = b.walker.NewChangeFinder(b.newPathFilter(SplitPath(file.Path)))
	}
	changed, err := b.finders[file.Path].FindLastChange(ctx, commit)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(b.suspects, func(queued *suspect) bool { return queued.commit == changed && queued.file.Path == file.Path })
	if index < 0 {
		index, _ = slices.BinarySearchFunc(b.suspects, changed.Time, func(queued *suspect, time int64) int { return cmp.Compare(queued.commit.Time, time) })
		b.suspects = slices.Insert(b.suspects, index, &suspect{commit: changed, file: file})
	}
	b.suspects[index].ranges = append(b.suspects[index].ranges, ranges...)
	return nil
}

func (b *blamer) examineSuspect(ctx context.Context, current *suspect) error {
	admission.Yield(ctx)
	versions, equalIndex, err := b.listPreviousVersions(ctx, current)
	if err != nil {
		return err
	} else if equalIndex >= 0 {
		return b.addSuspect(ctx, current.commit.Parents[equalIndex], versions[equalIndex], current.ranges)
	}
	for index, version := range versions {
		if version.Mode == 0 || len(current.ranges) == 0 {
			continue
		}
		before, after, err := b.readVersions(ctx, version, current.file)
		if err != nil {
			return err
		}
		var inherited []BlameRange
		inherited, current.ranges = splitRanges(current.ranges, linediff.ListEdits(linediff.TrimCommonTail(before, after)))
		if err := b.addSuspect(ctx, current.commit.Parents[index], version, inherited); err != nil {
			return err
		}
	}
	origin := &BlameOrigin{Commit: current.commit.ID, Path: current.file.Path}
	for _, added := range current.ranges {
		added.BlameOrigin = origin
		b.result = append(b.result, added)
	}
	return nil
}

// findPreviousVersion returns the file of current in parent, under its path or, with followsRenames, the one before a rename, or the zero Entry.
func (b *blamer) findPreviousVersion(ctx context.Context, current *suspect, parentID object.ID, followsRenames bool) (Entry, error) {
	parent, err := b.readCommit(ctx, parentID)
	if err != nil {
		return Entry{}, err
	}
	version, err := b.findPath(ctx, parent.Tree, current.file.Path)
	if err != nil || version.isBlob() && version.Mode.IsRegularFile() == current.file.Mode.IsRegularFile() {
		return version, err
	}
	if !followsRenames || version.Mode != 0 && version.Mode != object.ModeTree { // A change of the type is no rename.
		return Entry{}, nil
	}
	changes, err := b.listChangesWithinMemory(ctx, (*revwalk.Walker).ListDeletions, parent.Tree, current.commit.Tree, "")
	if errors.Is(err, errListExceedsMemory) {
		paged, err := b.detectRenamesInPages(ctx, Comparison{OldTree: parent.Tree, NewTree: current.commit.Tree}, current.file.Path)
		if err != nil {
			return Entry{}, err
		}
		if source, _ := paged.findSource(current.file.Path); source != nil {
			return Entry{Path: source.GetPath(), Mode: source.Mode, ID: source.ID}, nil
		}
		return Entry{}, nil
	}
	if err != nil {
		return Entry{}, err
	}
	changes = append(changes, revwalk.Change{Path: current.file.Path, NewMode: current.file.Mode, NewID: current.file.ID})
	paired, err := b.pairRenames(ctx, wrapChanges(changes))
	for _, change := range paired {
		if change.OldPath != "" {
			return Entry{Path: change.OldPath, Mode: change.OldMode, ID: change.OldID}, nil
		}
	}
	return Entry{}, err
}

// splitRanges separates the lines that edits added from the others, whose OriginalIndex it converts to the older text.
func splitRanges(ranges []BlameRange, edits []linediff.Edit) (inherited, added []BlameRange) {
	for _, rest := range ranges {
		for rest.LineCount > 0 {
			part, originalIndex := rest, int(rest.OriginalIndex)
			next := sort.Search(len(edits), func(index int) bool { return edits[index].NewStart+edits[index].NewCount > originalIndex })
			if next < len(edits) && edits[next].NewStart <= originalIndex {
				part.LineCount = min(part.LineCount, int32(edits[next].NewStart+edits[next].NewCount-originalIndex))
				added = append(added, part)
			} else {
				if next < len(edits) {
					part.LineCount = min(part.LineCount, int32(edits[next].NewStart-originalIndex))
				}
				if next > 0 {
					previous := edits[next-1]
					part.OriginalIndex += int32(previous.OldStart + previous.OldCount - previous.NewStart - previous.NewCount)
				}
				inherited = append(inherited, part)
			}
			rest.Index, rest.OriginalIndex, rest.LineCount = rest.Index+part.LineCount, rest.OriginalIndex+part.LineCount, rest.LineCount-part.LineCount
		}
	}
	return inherited, added
}

func joinRanges(ranges []BlameRange) []BlameRange {
	joined := ranges[:0]
	slices.SortFunc(ranges, func(left, right BlameRange) int { return cmp.Compare(left.Index, right.Index) })
	for _, next := range ranges {
		if last := len(joined) - 1; last >= 0 && *joined[last].BlameOrigin == *next.BlameOrigin &&
			joined[last].OriginalIndex+joined[last].LineCount == next.OriginalIndex {
			joined[last].LineCount += next.LineCount
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
