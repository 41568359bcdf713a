package treemerge

import (
	"bytes"
	"context"
	"math/bits"
)

const (
	// maxComparedFileCount and maxComparedBytes bound the blobs that one merge reads to measure similarity.
	maxComparedFileCount = 64
	maxComparedBytes     = 1 << 20
	// These three equal git's parameters, so that its hash collisions count as shared bytes here too.
	maxSpanLength     = 64
	spanHashModulus   = 107927
	binaryProbeLength = 8000
)

// renameCandidate is the content of fileCount files that both sides deleted, or that both added.
type renameCandidate struct {
	fileCount, size int
	// spanLengths is the total length of the spans with each hash. A span ends with a newline or at maxSpanLength.
	spanLengths map[uint32]int
	// similarFileCount counts the files that git could pair with this content.
	similarFileCount int
}

func newRenameCandidate(content []byte, fileCount int) *renameCandidate {
	candidate := &renameCandidate{fileCount: fileCount, size: len(content), spanLengths: map[uint32]int{}}
	if bytes.IndexByte(content[:min(len(content), binaryProbeLength)], 0) < 0 {
		content = bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))
	}
	hash, length := uint64(0), 0
	for index, value := range content {
		hash, length = bits.RotateLeft64(hash, 7)+uint64(value)<<32, length+1
		if value == '\n' || length == maxSpanLength || index == len(content)-1 {
			candidate.spanLengths[(uint32(hash>>32)+uint32(hash)*0x61)%spanHashModulus] += length
			hash, length = 0, 0
		}
	}
	return candidate
}

// isSimilarTo reports whether the contents share half of the larger one, which is git's threshold for a rename.
func (c *renameCandidate) isSimilarTo(other *renameCandidate) bool {
	requiredBytes, sharedBytes := max(c.size, other.size)/2, 0
	if min(c.size, other.size) < requiredBytes {
		return false
	}
	for hash, length := range c.spanLengths {
		sharedBytes += min(length, other.spanLengths[hash])
	}
	return sharedBytes >= requiredBytes
}

// hasAmbiguousRename reports whether a file of unpairedCounts may be similar to several on the other end of a rename.
// If none is, git's steps by base name and by similarity find the same pairs. Past the limits above, it reports true.
func (m *merger) hasAmbiguousRename(ctx context.Context, unpairedCounts map[version]int) (bool, error) {
	var sources, destinations []*renameCandidate
	remainingBytes := int64(maxComparedBytes)
	for file, count := range unpairedCounts {
		if count == 0 || !file.mode.IsRegularFile() {
			continue
		}
		content, isWithinLimit, err := m.objects.ReadBlob(ctx, file.id, maxComparedBytes)
		remainingBytes -= int64(len(content))
		if err != nil || !isWithinLimit || remainingBytes < 0 || len(sources)+len(destinations) == maxComparedFileCount {
			return true, err
		}
		if count < 0 {
			sources = append(sources, newRenameCandidate(content, -count))
		} else {
			destinations = append(destinations, newRenameCandidate(content, count))
		}
	}
	for _, source := range sources {
		for _, destination := range destinations {
			if source.isSimilarTo(destination) {
				source.similarFileCount += destination.fileCount
				destination.similarFileCount += source.fileCount
			}
			if max(source.similarFileCount, destination.similarFileCount) > 1 {
				return true, nil
			}
		}
	}
	return false, nil
}
