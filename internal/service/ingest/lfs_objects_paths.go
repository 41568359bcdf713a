package ingest

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

const (
	// maxPointerSearchMemory bounds the directories and rules of a pointerSearch.
	maxPointerSearchMemory = 32 << 20
	memoryPerDirectory     = 256
	// maxPointerSearchReadBytes and maxPointerSearchStepCount bound its time.
	maxPointerSearchReadBytes = 4 << 30
	maxPointerSearchStepCount = 250_000_000
)

var errPointerSearchTooLarge = errors.New("search for Git LFS pointers exceeds maxPointerSearchMemory")

// attributedDirectory is a tree at a path, with the rules of its ancestors.
type attributedDirectory struct {
	id     object.ID
	prefix string
	rules  *gitattributes.Rules
}

// pointerSearch walks the received trees, which are the only ones that can name a new blob, unless entersStoredTrees.
type pointerSearch struct {
	*objectReader
	attributeParser
	entersStoredTrees bool
	// candidates holds the pointers that the search has not found at a filtered path.
	candidates map[object.ID]bool
	pending    []attributedDirectory
	isListed   map[attributedDirectory]bool
}

// attributeParser holds the rules and the limits of one search.
type attributeParser struct {
	readAttributes readBlobFunc
	// parsedFiles maps a directory whose id is that of its .gitattributes blob to the same with that blob's rules.
	parsedFiles map[attributedDirectory]attributedDirectory
	usedMemory  int
	evaluator   *gitattributes.Evaluator
}

type readBlobFunc func(context.Context, object.ID) ([]byte, error)

func newAttributeParser(readAttributes readBlobFunc) attributeParser {
	return attributeParser{readAttributes: readAttributes, parsedFiles: map[attributedDirectory]attributedDirectory{}, evaluator: gitattributes.NewEvaluator(maxPointerSearchStepCount)}
}

// ignoreSearchLimit returns err, unless it reports that a search has exceeded a limit.
func ignoreSearchLimit(err error) error {
	if _, exceedsLimit := errors.AsType[*pack.LimitError](err); exceedsLimit || errors.Is(err, errPointerSearchTooLarge) || errors.Is(err, gitattributes.ErrTooLarge) {
		return nil
	}
	return err
}

// markFilteredPointers marks the pointers that one of commits has at a path with filter=lfs. No checkout downloads
// the object of another pointer. If the search of the received trees exceeds its limits, every pointer counts.
func (c lfsObjectCheck) markFilteredPointers(ctx context.Context, pointers MissingPointers, commits []object.ID, entersStoredTrees bool) error {
	reader := c.newObjectReader()
	search := &pointerSearch{
		objectReader: reader, attributeParser: newAttributeParser(reader.readConfigBlob), candidates: map[object.ID]bool{},
		isListed: map[attributedDirectory]bool{}, entersStoredTrees: entersStoredTrees,
	}
	search.remainingBytes = min(search.remainingBytes, maxPointerSearchReadBytes)
	for id, pointer := range pointers {
		if !pointer.isFiltered {
			search.candidates[id] = true
		}
	}
	err := search.searchCommits(ctx, commits)
	if err != nil && ignoreSearchLimit(err) == nil {
		if err = nil; !entersStoredTrees {
			clear(search.candidates)
		}
	}
	for id, pointer := range pointers {
		pointer.isFiltered = !search.candidates[id]
		pointers[id] = pointer
	}
	return err
}

func (s *pointerSearch) searchCommits(ctx context.Context, commits []object.ID) error {
	for _, commit := range commits {
		if len(s.candidates) == 0 {
			break
		}
		hasEarlierResults := s.usedMemory > 0
		err := s.searchCommit(ctx, commit)
		if hasEarlierResults && errors.Is(err, errPointerSearchTooLarge) { // The results of earlier commits only save reads.
			clear(s.isListed)
			clear(s.parsedFiles)
			s.pending, s.usedMemory = nil, 0
			err = s.searchCommit(ctx, commit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *pointerSearch) searchCommit(ctx context.Context, commit object.ID) error {
	root, err := s.readRootTreeID(ctx, commit)
	if err == nil {
		err = s.addDirectory(attributedDirectory{id: root})
	}
	for err == nil && len(s.candidates) > 0 && len(s.pending) > 0 {
		directory := s.pending[0]
		s.pending = s.pending[1:]
		err = s.searchDirectory(ctx, directory)
	}
	return err
}

func (s *attributeParser) chargeSearchMemory(byteCount int) error {
	if s.usedMemory += memoryPerDirectory + byteCount; s.usedMemory > maxPointerSearchMemory {
		return errPointerSearchTooLarge
	}
	return nil
}

func (s *pointerSearch) entersTree(id object.ID) bool { return s.entersStoredTrees || s.isReceived(id) }

func (s *pointerSearch) addDirectory(directory attributedDirectory) error {
	if !s.entersTree(directory.id) || s.isListed[directory] {
		return nil
	}
	s.isListed[directory], s.pending = true, append(s.pending, directory)
	return s.chargeSearchMemory(len(directory.prefix))
}

// addAttributesFile returns directory with the rules of the blob id.
func (s *attributeParser) addAttributesFile(ctx context.Context, directory attributedDirectory, id object.ID) (attributedDirectory, error) {
	directory.id = id
	if parsed, found := s.parsedFiles[directory]; found {
		return parsed, nil
	}
	content, err := s.readAttributes(ctx, id)
	if err != nil {
		return directory, err
	}
	if err := s.chargeSearchMemory(gitattributes.MemoryPerByte * len(content)); err != nil {
		return directory, err
	}
	parsed := directory
	parsed.rules = directory.rules.AddFile(directory.prefix, content)
	s.parsedFiles[directory] = parsed
	return parsed, nil
}

func (s *pointerSearch) searchDirectory(ctx context.Context, directory attributedDirectory) error {
	_, content, err := s.readObject(ctx, directory.id)
	if entry := object.FindTreeEntry(s.request.Format, content, ".gitattributes"); err == nil && isBlobEntry(entry) {
		directory, err = s.addAttributesFile(ctx, directory, entry.ID)
	}
	for scanner := object.NewTreeScanner(s.request.Format, content); err == nil && scanner.Scan(); {
		switch entry := scanner.Entry; {
		case entry.Mode.GetType() == object.TypeTree && s.entersTree(entry.ID):
			child := directory
			child.id, child.prefix = entry.ID, directory.prefix+string(entry.Name)+"/"
			err = s.addDirectory(child)
		case s.candidates[entry.ID]:
			var hasFilter bool
			if hasFilter, err = s.evaluator.HasLFSFilter(ctx, directory.rules, directory.prefix+string(entry.Name)); hasFilter {
				delete(s.candidates, entry.ID)
			}
		}
	}
	return err
}
