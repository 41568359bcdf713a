package renames

import (
	"cmp"
	"context"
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

// pairByContent is the only step that pairs an Irrelevant source.
func (d *detector) pairByContent() {
	type content struct {
		mode object.Mode
		id   object.ID
	}
	getKey := func(file *File) content {
		if file.Mode.IsRegularFile() {
			return content{object.ModeFile, file.ID}
		}
		return content{file.Mode, file.ID}
	}
	sourcesByContent := map[content][]*File{}
	for _, source := range d.Deleted {
		sourcesByContent[getKey(source)] = append(sourcesByContent[getKey(source)], source)
	}
	for _, destination := range d.Added {
		if sources := sourcesByContent[getKey(destination)]; len(sources) > 0 {
			hasEqualName := func(source *File) bool { return source.Name == destination.Name }
			index := max(slices.IndexFunc(sources[:min(len(sources), maxIdenticalSourceCount)], hasEqualName), 0)
			d.addRename(Rename{sources[index], destination})
			copy(sources[1:], sources[:index])
			sourcesByContent[getKey(destination)] = sources[1:]
		}
	}
}

// listBaseNamePairs returns the pairs that the step by base name compares. Git pairs a name that is unique
// among the deletions and the additions, and any other by the guessed destination of its directory.
func (d *detector) listBaseNamePairs() (candidates []Rename) {
	type filePath struct {
		directory *Directory
		name      string
	}
	sourceCounts, destinationsByName, destinationsByPath := map[string]int{}, map[string][]*File{}, map[filePath]*File{}
	for _, source := range d.listUnpaired(d.Deleted) {
		sourceCounts[source.Name]++
	}
	for _, file := range d.listUnpaired(d.Added) {
		destinationsByName[file.Name] = append(destinationsByName[file.Name], file)
		destinationsByPath[filePath{file.Directory, file.Name}] = file
	}
	guesses := d.moves.guessDestinations()
	for _, source := range d.listRelevantSources() {
		destination := destinationsByPath[filePath{guesses[source.Directory], source.Name}]
		if destinations := destinationsByName[source.Name]; len(destinations) == 1 && sourceCounts[source.Name] == 1 {
			destination = destinations[0]
		}
		if destination != nil {
			candidates = append(candidates, Rename{source, destination})
		}
	}
	return candidates
}

func (d *detector) pairByBaseName(ctx context.Context) error {
	candidates := d.listBaseNamePairs()
	scores, err := d.scorer.scorePairs(ctx, candidates)
	for index, score := range scores {
		if score >= minBaseNameScore {
			d.addRename(candidates[index])
		}
	}
	return err
}

// rankedPair is a candidate of the step by similarity. The zero value ranks below every candidate.
type rankedPair struct {
	Rename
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

func (d *detector) pairBySimilarity(ctx context.Context, sources []*File) error {
	destinations := d.listUnpaired(d.Added)
	if count := int64(len(sources)) * int64(len(destinations)); count == 0 || count > maxComparisonCount {
		return nil
	}
	candidates := make([]rankedPair, maxCandidateCount*len(destinations))
	err := d.scorer.scoreAllPairs(ctx, sources, destinations, func(source *File, destinationIndex, score int) {
		destination, kept := destinations[destinationIndex], candidates[maxCandidateCount*destinationIndex:][:maxCandidateCount]
		rank, worst := computeRank(score, source.Name == destination.Name), slices.MinFunc(kept, compareRanks)
		if rank > worst.rank {
			kept[slices.Index(kept, worst)] = rankedPair{Rename{source, destination}, rank}
		}
	})
	if err != nil {
		return err
	}
	slices.SortStableFunc(candidates, func(a, b rankedPair) int { return compareRanks(b, a) })
	for _, candidate := range candidates {
		if candidate.rank >= computeRank(minRenameScore, false) {
			d.addRename(candidate.Rename)
		}
	}
	return nil
}
