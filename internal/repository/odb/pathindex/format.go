// Package pathindex builds and reads the changed-path index of a pack: for each path, the commits
// that change it. It lets the history of a path skip the other commits, and read no tree.
// The layout is in docs/pack-format.md.
package pathindex

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
)

const (
	keySize = 16
	// pathsPerBucket keeps a bucket, and the directory of a million paths, within one block of the cache.
	pathsPerBucket = 256
	offsetSize     = 4
)

// pathKey is a cryptographic hash of a path, so the index has no false positives. The root has the zero key.
type pathKey [keySize]byte

func (k pathKey) getChildKey(name []byte) pathKey {
	digest := sha256.Sum256(append(append(make([]byte, 0, 128), k[:]...), name...))
	return pathKey(digest[:keySize])
}

func (k pathKey) getBucket(bucketCount uint32) uint32 {
	return uint32(uint64(binary.BigEndian.Uint32(k[:])) * uint64(bucketCount) >> 32)
}

func hashPath(path string) (key pathKey) {
	for name := range strings.SplitSeq(path, "/") {
		key = key.getChildKey([]byte(name))
	}
	return key
}

// commitRun is the indexed commits at the positions [first, end). Each is followed by its first parent.
type commitRun struct {
	first, end uint32
	// parentEnd is 1 plus the position of the last commit's first parent, or 0 if the pack lacks that.
	parentEnd uint32
}

// A posting is twice the position of a commit in which a path differs from
// the first parent's, plus 1 if it equals the second parent's.
type posting = uint32

// postingList encodes ascending postings as differences.
type postingList struct {
	encoded []byte
	last    posting
}

// encoder collects commits in ascending order of position.
type encoder struct {
	runs     []commitRun
	postings map[pathKey]postingList
}

func (e *encoder) addCommit(position, parentEnd uint32, changes []changedPath) {
	if last := len(e.runs) - 1; last >= 0 && e.runs[last].end == position && e.runs[last].parentEnd == position+1 {
		e.runs[last].end, e.runs[last].parentEnd = position+1, parentEnd
	} else {
		e.runs = append(e.runs, commitRun{first: position, end: position + 1, parentEnd: parentEnd})
	}
	for _, change := range changes {
		list, added := e.postings[change.key], 2*position
		if change.equalsSecondParent {
			added++
		}
		e.postings[change.key] = postingList{binary.AppendUvarint(list.encoded, uint64(added-list.last)), added}
	}
}

func (e *encoder) encodeSection() []byte {
	if len(e.runs) == 0 {
		return nil
	}
	keys := slices.SortedFunc(maps.Keys(e.postings), func(a, b pathKey) int { return bytes.Compare(a[:], b[:]) })
	bucketCount := uint32(len(keys)/pathsPerBucket + 1)
	section := append(binary.BigEndian.AppendUint32(nil, bucketCount), make([]byte, offsetSize*(bucketCount+1))...)
	var previousEnd uint32
	for _, run := range e.runs {
		for _, value := range []uint32{run.first - previousEnd, run.end - run.first, run.parentEnd} {
			section = binary.AppendUvarint(section, uint64(value))
		}
		previousEnd = run.end
	}
	for bucket := range bucketCount + 1 {
		binary.BigEndian.PutUint32(section[offsetSize*(1+bucket):], uint32(len(section)))
		for ; len(keys) > 0 && keys[0].getBucket(bucketCount) == bucket; keys = keys[1:] {
			encoded := e.postings[keys[0]].encoded
			section = append(binary.AppendUvarint(append(section, keys[0][:]...), uint64(len(encoded))), encoded...)
		}
	}
	return section
}

// decodeVarints reports whether encoded is a sequence of 32-bit varints.
func decodeVarints(encoded []byte) (values []uint32, isValid bool) {
	for len(encoded) > 0 {
		value, length := binary.Uvarint(encoded)
		if length <= 0 || value>>32 != 0 {
			return nil, false
		}
		values, encoded = append(values, uint32(value)), encoded[length:]
	}
	return values, true
}

func decodeRuns(encoded []byte) (runs []commitRun, isValid bool) {
	values, isValid := decodeVarints(encoded)
	runs = make([]commitRun, 0, len(values)/3)
	for end := uint32(0); len(values) >= 3; values = values[3:] {
		first := end + values[0]
		end = first + values[1]
		runs = append(runs, commitRun{first: first, end: end, parentEnd: values[2]})
	}
	return runs, isValid && len(values) == 0
}

// findPostings returns the postings of key in bucket.
func findPostings(bucket []byte, key pathKey) (postings []posting, isValid bool) {
	for len(bucket) > 0 {
		candidate, encoded, rest, isValid := cutPath(bucket)
		if !isValid {
			return nil, false
		}
		if bucket = rest; candidate == key {
			return decodePostings(encoded)
		}
	}
	return nil, true
}

// cutPath returns the key and the encoded postings of the first path in buckets, and the bytes after it.
func cutPath(buckets []byte) (key pathKey, encoded, rest []byte, isValid bool) {
	byteCount, length := binary.Uvarint(buckets[min(keySize, len(buckets)):])
	if length <= 0 || byteCount > uint64(len(buckets)-keySize-length) {
		return key, nil, nil, false
	}
	rest = buckets[keySize+length:]
	return pathKey(buckets), rest[:byteCount], rest[byteCount:], true
}

func decodePostings(encoded []byte) (postings []posting, isValid bool) {
	postings, isValid = decodeVarints(encoded)
	for index := 1; index < len(postings); index++ {
		postings[index] += postings[index-1]
	}
	return postings, isValid
}
