package merge

import "sync"

// maxSourcePathCount bounds the memory of sourcePaths, which admits every path from then on.
const maxSourcePathCount = 1 << 16

// sourcePaths holds the hashes of the files and directories that the rebased commits of a batch change. A commit of the
// branch that changes any other has the patch of none of them. The zero value is empty. It is safe for concurrent use.
type sourcePaths struct {
	mutex     sync.Mutex
	isChanged map[uint64]bool
	// excludedPaths holds a changed path of each pair that admitPath has refused.
	excludedPaths map[treePair]uint64
}

// admitPath reports whether a source changes pathHash, a changed path of pair. With isSource, it adds that path first.
func (s *sourcePaths) admitPath(pair treePair, pathHash uint64, isSource bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isChanged == nil {
		s.isChanged, s.excludedPaths = map[uint64]bool{}, map[treePair]uint64{}
	}
	switch {
	case s.mayContainPath(pathHash):
	case isSource:
		s.isChanged[pathHash] = true
	default:
		s.excludedPaths[pair] = pathHash
		return false
	}
	return true
}

// excludesPair reports whether admitPath has refused a path of pair, and still would.
func (s *sourcePaths) excludesPair(pair treePair) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pathHash, wasRefused := s.excludedPaths[pair]
	return wasRefused && !s.mayContainPath(pathHash)
}

func (s *sourcePaths) mayContainPath(pathHash uint64) bool {
	return s.isChanged[pathHash] || len(s.isChanged) == maxSourcePathCount
}
