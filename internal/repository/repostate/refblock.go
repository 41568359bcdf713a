package repostate

import (
	"bytes"
	"sort"
	"strings"

	"github.com/veltrane/packlog/internal/git/bytematch"
)

// packedRefs is a sorted run of refs that is searched in its stored form. The zero value is empty.
type packedRefs struct {
	// prefix is common to all names, and omitted from the entries.
	prefix string
	data   []byte
	// offsets holds the position of each entry in data.
	offsets []uint32
}

// encodeRefs returns the stored form of refs, which must be sorted.
func encodeRefs(refs []Ref) []byte {
	if len(refs) == 0 {
		return nil
	}
	firstName := []byte(refs[0].Name)
	prefixLength := bytematch.CountCommonPrefix(firstName, []byte(refs[len(refs)-1].Name))
	writer := blockWriter{fieldWriter{data: make([]byte, 0, 48*len(refs))}, map[string]int{}}
	writer.writeBytes(firstName[:prefixLength])
	for index := range refs {
		writer.writeRefEntry(&refs[index], prefixLength)
	}
	return writer.data
}

// encodeSingleRef returns the block of ref, or nil if its ID is zero.
func encodeSingleRef(ref Ref) []byte {
	if ref.ID.IsZero() {
		return nil
	}
	return encodeRefs([]Ref{ref})
}

// parseSingleRef is the inverse of encodeSingleRef.
func parseSingleRef(block []byte) (Ref, error) {
	refs, err := parseRefs(block)
	if err != nil || len(refs.offsets) == 0 {
		return Ref{}, err
	}
	return refs.getRef(0), nil
}

// parseRefs validates and indexes the result of encodeRefs, which it retains.
func parseRefs(data []byte) (*packedRefs, error) {
	packed, reader := &packedRefs{data: data}, fieldReader{data: data}
	if len(data) > 0 {
		packed.prefix = string(reader.readBytes())
	}
	var previousSuffix []byte
	for len(reader.data) > 0 {
		var entry refEntry
		offset := len(data) - len(reader.data)
		reader.readRefEntry(data, &entry)
		if entry.id.IsZero() || len(packed.offsets) > 0 && bytes.Compare(previousSuffix, entry.nameSuffix) >= 0 {
			reader.setError(errMalformedField)
		}
		packed.offsets, previousSuffix = append(packed.offsets, uint32(offset)), entry.nameSuffix
	}
	return packed, reader.err
}

func (p *packedRefs) getEntry(index int) (entry refEntry) {
	reader := fieldReader{data: p.data[p.offsets[index]:]}
	reader.readRefEntry(p.data, &entry)
	return entry
}

func (p *packedRefs) getRef(index int) Ref {
	entry := p.getEntry(index)
	return entry.toRef(p.prefix)
}

func (p *packedRefs) getSuffix(index int) []byte {
	reader := fieldReader{data: p.data[p.offsets[index]:]}
	return reader.readBytes()
}

func (p *packedRefs) getRequestIDs(index int) string { return string(p.getEntry(index).requestIDs) }

// scanToName is searchName for a result that is at or shortly after index.
func (p *packedRefs) scanToName(index int, name string) (_ int, found bool) {
	suffix, hasPrefix := strings.CutPrefix(name, p.prefix)
	if !hasPrefix {
		return p.searchName(name)
	}
	for ; index < len(p.offsets); index++ {
		if stored := p.getSuffix(index); string(stored) >= suffix {
			return index, string(stored) == suffix
		}
	}
	return index, false
}

// searchName returns the index of the first ref whose name is not less than name.
func (p *packedRefs) searchName(name string) (index int, found bool) {
	suffix, hasPrefix := strings.CutPrefix(name, p.prefix)
	switch {
	case hasPrefix:
		index = sort.Search(len(p.offsets), func(index int) bool { return string(p.getSuffix(index)) >= suffix })
		return index, index < len(p.offsets) && string(p.getSuffix(index)) == suffix
	case name < p.prefix:
		return 0, false
	default:
		return len(p.offsets), false
	}
}

// searchRange returns the indexes of the refs in names.
func (p *packedRefs) searchRange(names NameRange) (firstIndex, endIndex int) {
	firstIndex, _ = p.searchName(names.First)
	endIndex, _ = p.searchName(names.End)
	return firstIndex, endIndex
}
