package renames

import (
	"slices"
)

type directoryPair struct{ source, destination *Directory }

// directoryMoves counts the files that have moved from each removed directory to each other directory.
type directoryMoves struct {
	// relevances has an element for each removed directory.
	relevances map[*Directory]Relevance
	fileCounts map[directoryPair]int
	// destinations is ordered by the first move.
	destinations map[*Directory][]*Directory
}

func newDirectoryMoves(relevances map[*Directory]Relevance) *directoryMoves {
	return &directoryMoves{relevances, map[directoryPair]int{}, map[*Directory][]*Directory{}}
}

func (m *directoryMoves) getRelevance(directory *Directory) Relevance {
	if relevance, isRemoved := m.relevances[directory]; isRemoved {
		return relevance
	}
	return Irrelevant
}

// addRename counts a move from a/b/c to x/b/c also as one from a/b to x/b, and from a to x.
func (m *directoryMoves) addRename(rename Rename) {
	pair := directoryPair{rename.Source.Directory, rename.Destination.Directory}
	if _, isRemoved := m.relevances[pair.source]; !isRemoved {
		return
	}
	m.addMove(pair)
	for m.getRelevance(pair.source) != Irrelevant && pair.source.name == pair.destination.name {
		pair = directoryPair{pair.source.parent, pair.destination.parent}
		if m.getRelevance(pair.source) == RelevantItself {
			m.addMove(pair)
		}
	}
}

func (m *directoryMoves) addMove(pair directoryPair) {
	if m.fileCounts[pair]++; m.fileCounts[pair] == 1 {
		m.destinations[pair.source] = append(m.destinations[pair.source], pair.destination)
	}
}

// findLeader returns the first of destinations with the most files of source, and its margin over the next one.
func (m *directoryMoves) findLeader(source *Directory, destinations []*Directory) (leader *Directory, margin int) {
	var maxCount, nextCount int
	for _, destination := range destinations {
		if count := m.fileCounts[directoryPair{source, destination}]; count > maxCount {
			leader, maxCount, nextCount = destination, count, maxCount
		} else {
			nextCount = max(nextCount, count)
		}
	}
	return leader, maxCount - nextCount
}

// guessDestinations maps each directory to the one that has received most of its files so far.
func (m *directoryMoves) guessDestinations() map[*Directory]*Directory {
	guesses := map[*Directory]*Directory{}
	for source, destinations := range m.destinations {
		destinations = slices.Clone(destinations)
		SortInHashTableOrder(destinations, func(directory *Directory) *Directory { return directory })
		// For the root, git searches a path with a leading slash, which no file has.
		if leader, _ := m.findLeader(source, destinations); leader.parent != nil {
			guesses[source] = leader
		}
	}
	return guesses
}

// omitDecidedSources removes the sources that matter only for directories whose leader they cannot change.
func (m *directoryMoves) omitDecidedSources(sources []*File) []*File {
	unpairedCounts := map[*Directory]int{}
	for _, source := range sources {
		for directory := source.Directory; m.getRelevance(directory) != Irrelevant; directory = directory.parent {
			unpairedCounts[directory]++
		}
	}
	for directory, destinations := range m.destinations {
		if _, margin := m.findLeader(directory, destinations); margin > unpairedCounts[directory] {
			m.relevances[directory] = max(m.relevances[directory], RelevantForAncestor)
		}
	}
	return slices.DeleteFunc(sources, func(source *File) bool {
		relevance := source.Relevance
		for directory := source.Directory; relevance == RelevantForAncestor; directory = directory.parent {
			relevance = m.getRelevance(directory)
		}
		return relevance == Irrelevant
	})
}

// findRenamedDirectories returns Result.Directories.
func (m *directoryMoves) findRenamedDirectories() map[*Directory]*Directory {
	renamed := map[*Directory]*Directory{}
	for source, destinations := range m.destinations {
		switch leader, margin := m.findLeader(source, destinations); {
		case m.getRelevance(source) == Irrelevant:
		case margin == 0:
			renamed[source] = nil
		default:
			renamed[source] = leader
		}
	}
	return renamed
}
