package treemerge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// These equal the parameters of git's rename detection.
const (
	minRenameScore   = maxScore / 2
	minBaseNameScore = maxScore * 3 / 4
	// maxIdenticalSourceCount limits the search for a source with the destination's base name.
	maxIdenticalSourceCount = 100
	// maxCandidateCount is the number of sources that one destination keeps in the step by similarity.
	maxCandidateCount = 4
	// maxComparisonCount is the square of merge.renameLimit, above which git omits the step by similarity.
	maxComparisonCount = 7000 * 7000
)

type filePair struct{ source, destination *changedFile }

// pairing maps each file of one side's renames to the other end of its rename.
type pairing map[*changedFile]*changedFile

// addPair does nothing if either file is already paired.
func (p pairing) addPair(pair filePair) {
	if p[pair.source] == nil && p[pair.destination] == nil {
		p[pair.source], p[pair.destination] = pair.destination, pair.source
	}
}

func listUnpaired(files []*changedFile, pairs pairing) []*changedFile {
	return slices.DeleteFunc(slices.Clone(files), func(file *changedFile) bool { return pairs[file] != nil })
}

// renameDetector repeats git's rename detection for both sides: by equal content, then by base name, then by similarity.
type renameDetector struct {
	*changeList
	pairings [sideCount]pairing
}

// comparePairings reports whether git gives a file that both sides deleted another destination on each side,
// which is a conflict. Neither side may add to a directory that the other removed: git would then also look for renamed directories.
func comparePairings(ctx context.Context, objects Objects, changes *changeList) (isDifferent bool, err error) {
	exact := renameDetector{changes, [sideCount]pairing{changes.pairByContent(ourSide), changes.pairByContent(theirSide)}}
	candidates := [sideCount][]filePair{exact.listBaseNamePairs(ourSide), exact.listBaseNamePairs(theirSide)}
	// With one source and one destination, a pair by base name is also the pair by similarity, whose threshold is lower.
	if exact.hasEqualState() && (slices.Equal(candidates[ourSide], candidates[theirSide]) || exact.countComparisons(ourSide) <= 1) {
		return false, nil
	}
	// A result that depends on git's version is a conflict.
	for _, omitsPartialSpan := range []bool{false, true} {
		detector := renameDetector{changes, [sideCount]pairing{maps.Clone(exact.pairings[ourSide]), maps.Clone(exact.pairings[theirSide])}}
		scorer := &similarityScorer{objects: objects, omitsPartialSpan: omitsPartialSpan}
		if err = detector.pairByBaseName(ctx, scorer, candidates); err == nil && !detector.hasEqualState() {
			err = detector.pairBySimilarity(ctx, scorer)
		}
		if isDifferent = !detector.hasEqualRenames(); err != nil || isDifferent || !scorer.hasPartialSpan {
			break
		}
	}
	return isDifferent, err
}

func (d *renameDetector) hasEqualRenames() bool {
	return !slices.ContainsFunc(d.commonSources, func(source *changedFile) bool {
		return d.pairings[ourSide][source] != d.pairings[theirSide][source]
	})
}

// hasEqualState reports whether the sides also have the same unpaired destinations.
func (d *renameDetector) hasEqualState() bool {
	return d.hasEqualRenames() && slices.Equal(listUnpaired(d.destinations[ourSide], d.pairings[ourSide]), listUnpaired(d.destinations[theirSide], d.pairings[theirSide]))
}

func (d *renameDetector) countComparisons(side int) int64 {
	return int64(len(listUnpaired(d.commonSources, d.pairings[side]))) * int64(len(listUnpaired(d.destinations[side], d.pairings[side])))
}

// pairByContent is the only step that pairs a file which one side alone deleted.
func (c *changeList) pairByContent(side int) pairing {
	getKey := func(file *changedFile) version {
		if file.mode.IsRegularFile() {
			return version{object.ModeFile, file.id}
		}
		return file.version
	}
	pairs, sourcesByContent := pairing{}, map[version][]*changedFile{}
	for _, source := range c.sources[side] {
		sourcesByContent[getKey(source)] = append(sourcesByContent[getKey(source)], source)
	}
	for _, destination := range c.destinations[side] {
		if sources := sourcesByContent[getKey(destination)]; len(sources) > 0 {
			hasEqualName := func(source *changedFile) bool { return source.name == destination.name }
			index := max(slices.IndexFunc(sources[:min(len(sources), maxIdenticalSourceCount)], hasEqualName), 0)
			pairs.addPair(filePair{sources[index], destination})
			copy(sources[1:], sources[:index])
			sourcesByContent[getKey(destination)] = sources[1:]
		}
	}
	return pairs
}

// listBaseNamePairs returns the pairs that the step by base name compares. Git pairs a name that is unique
// among a side's deletions and additions, and any other by the directories that this side has removed.
func (d *renameDetector) listBaseNamePairs(side int) (candidates []filePair) {
	type filePath struct {
		directory *changedDirectory
		name      string
	}
	sourceCounts, destinationsByName, destinationsByPath := map[string]int{}, map[string][]*changedFile{}, map[filePath]*changedFile{}
	for _, source := range listUnpaired(d.sources[side], d.pairings[side]) {
		sourceCounts[source.name]++
	}
	for _, file := range listUnpaired(d.destinations[side], d.pairings[side]) {
		destinationsByName[file.name], destinationsByPath[filePath{file.directory, file.name}] = append(destinationsByName[file.name], file), file
	}
	newDirectories := d.guessDirectoryRenames(side)
	for _, source := range listUnpaired(d.commonSources, d.pairings[side]) {
		destination := destinationsByPath[filePath{newDirectories[source.directory], source.name}]
		if destinations := destinationsByName[source.name]; len(destinations) == 1 && sourceCounts[source.name] == 1 {
			destination = destinations[0]
		}
		if destination != nil {
			candidates = append(candidates, filePair{source, destination})
		}
	}
	return candidates
}

// guessDirectoryRenames maps each directory that side removed to the one that received most of its paired files.
func (d *renameDetector) guessDirectoryRenames(side int) map[*changedDirectory]*changedDirectory {
	type directoryPair struct{ source, destination *changedDirectory }
	fileCounts, candidates := map[directoryPair]int{}, map[*changedDirectory][]*changedDirectory{}
	for _, destination := range d.destinations[side] {
		if source := d.pairings[side][destination]; source != nil && source.directory.isRemoved[side] {
			pair := directoryPair{source.directory, destination.directory}
			if fileCounts[pair]++; fileCounts[pair] == 1 {
				candidates[pair.source] = append(candidates[pair.source], pair.destination)
			}
		}
	}
	newDirectories := map[*changedDirectory]*changedDirectory{}
	for source, destinations := range candidates {
		sortInHashTableOrder(destinations, func(directory *changedDirectory) uint32 { return directory.pathHash })
		newDirectories[source] = slices.MaxFunc(destinations, func(a, b *changedDirectory) int {
			return cmp.Compare(fileCounts[directoryPair{source, a}], fileCounts[directoryPair{source, b}])
		})
	}
	// For the root, git searches a path with a leading slash, which no file has.
	maps.DeleteFunc(newDirectories, func(_, destination *changedDirectory) bool { return destination == d.root })
	return newDirectories
}

func (d *renameDetector) pairByBaseName(ctx context.Context, scorer *similarityScorer, candidates [sideCount][]filePair) error {
	scores, err := scorer.scorePairs(ctx, slices.Concat(candidates[:]...))
	for side, pairs := range candidates {
		for _, pair := range pairs {
			if scores[pair] >= minBaseNameScore {
				d.pairings[side].addPair(pair)
			}
		}
	}
	return err
}

// rankedPair is a candidate of the step by similarity. The zero value ranks below every candidate.
type rankedPair struct {
	filePair
	rank int
}

// computeRank orders by score, and then prefers an equal base name.
func computeRank(score int, hasEqualName bool) int {
	if hasEqualName {
		return 2*score + 2
	}
	return 2*score + 1
}

func compareRanks(a, b rankedPair) int { return cmp.Compare(a.rank, b.rank) }

func (d *renameDetector) pairBySimilarity(ctx context.Context, scorer *similarityScorer) error {
	for side, pairs := range d.pairings {
		if count := d.countComparisons(side); count == 0 || count > maxComparisonCount {
			continue
		}
		sources, destinations := listUnpaired(d.commonSources, pairs), listUnpaired(d.destinations[side], pairs)
		candidates := make([]rankedPair, maxCandidateCount*len(destinations))
		err := scorer.scoreAllPairs(ctx, sources, destinations, func(source *changedFile, destinationIndex, score int) {
			destination, kept := destinations[destinationIndex], candidates[maxCandidateCount*destinationIndex:][:maxCandidateCount]
			if rank, worst := computeRank(score, source.name == destination.name), slices.MinFunc(kept, compareRanks); rank > worst.rank {
				kept[slices.Index(kept, worst)] = rankedPair{filePair{source, destination}, rank}
			}
		})
		if err != nil {
			return err
		}
		slices.SortStableFunc(candidates, func(a, b rankedPair) int { return compareRanks(b, a) })
		for _, candidate := range candidates {
			if candidate.rank >= computeRank(minRenameScore, false) {
				pairs.addPair(candidate.filePair)
			}
		}
	}
	return nil
}
