package packgen

import (
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// A blob of the default branch moves from its upload to a segment, and then to the replacement of that. A plan sends the copy
// that the instance has cached, also if its pack is no longer live. See journal/reads-per-instance.md.

// minCachedCopyBytes is the length of an entry from which its transfer costs more than the search for a cached copy.
const minCachedCopyBytes = 64 << 10

// selectCachedCopy records in p.cachedCopies where an earlier response has read the entry of row, if that is elsewhere and still cached.
func (p *packPlanner) selectCachedCopy(at packlist.Location, row *storedpack.Row) error {
	if !p.usesCachedCopies || row.Length < minCachedCopyBytes || row.Type != object.TypeBlob || row.Base != storedpack.NoBase {
		return nil
	}
	stored, _, err := p.reader.OpenLocation(at)
	if err != nil {
		return err
	}
	offered := blockcache.Copy{Key: stored.File.GetKey(), Checksums: stored.Checksums, Offset: row.Offset, Length: row.Length}
	if pointer := p.pointers[at]; pointer != nil {
		offered.Key, offered.Checksums = pointer.Key, pointer.Checksums
	}
	name, isStored := keys.ParseRepository(offered.Key)
	if !isStored {
		return nil
	}
	// The name keeps the latency of a response from revealing the objects of another repository.
	if selected := p.reader.Blocks.SelectCopy(string(row.RawID)+string(name), offered); selected.Key != offered.Key {
		p.cachedCopies[at] = selected
	}
	return nil
}

// hasOwnStep reports whether the entry of the object at a location is outside its pack, so that no other object shares its step.
func (p *Plan) hasOwnStep(at packlist.Location) bool {
	_, hasCachedCopy := p.cachedCopies[at]
	return hasCachedCopy || p.pointers[at] != nil
}

// isCachedCopyError reports whether err names the pack of one of p.cachedCopies. That says nothing about the packs of the plan.
func (p *Plan) isCachedCopyError(err error) bool {
	key, _ := odb.FindUnreadablePack(err)
	for _, cached := range p.cachedCopies {
		if cached.Key == key {
			return true
		}
	}
	return false
}
