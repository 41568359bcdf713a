package packreader

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// CommitProbe reads single commits that are in memory, at a fraction of the cost
// of a batch. It never starts a load, and is not safe for concurrent use.
type CommitProbe struct {
	commits *CommitReader
	locator *Locator
	access  *blockcache.Access
	record  storedpack.Commit
	// parentLocations backs the result of TryRead.
	parentLocations []packlist.Location
}

// NewProbe returns a probe of the commits of c.
func (c *CommitReader) NewProbe(ctx context.Context) *CommitProbe {
	return &CommitProbe{commits: c, locator: c.locator.ForCommits(), access: c.index.Blocks.NewAccess(ctx).NewProbe()}
}

// TryRead reads the commit id, which is at a location or, for NoLocation, must be searched.
// parentLocations is valid until the next call. It is empty or parallel to commit.Parents,
// and has NoLocation for a parent in another pack. Any failure only clears isRead.
func (p *CommitProbe) TryRead(id object.ID, at packlist.Location) (commit Commit, parentLocations []packlist.Location, isRead bool) {
	if at == packlist.NoLocation {
		at = p.tryLocate(id)
	}
	if at == packlist.NoLocation {
		return Commit{}, nil, false
	}
	p.record.Parents, p.parentLocations = p.record.Parents[:0], p.parentLocations[:0]
	commit, err := p.commits.readWithBuffer(p.access, at, &p.record)
	packs := p.commits.index.Packs
	ordinal, _ := packs.SplitLocation(at)
	for _, parent := range p.record.Parents {
		p.parentLocations = append(p.parentLocations, packs.JoinLocation(ordinal, parent, parent < packs.GetPack(ordinal).ObjectCount))
	}
	if ordinal > 0 { // A later search would have to read the tables of the packs before it.
		p.locator.commitLocations.Store(id, at)
	}
	return commit, p.parentLocations, err == nil
}

func (p *CommitProbe) tryLocate(id object.ID) packlist.Location {
	if at, isKnown := p.locator.commitLocations.Load(id); isKnown {
		return at.(packlist.Location)
	}
	var row storedpack.Row
	if at, _ := p.locator.locateRecent(p.access, &id, &row); at != packlist.NoLocation {
		return at
	}
	at, _ := p.locator.Locate(p.access, &id, &row) // It is NoLocation after an error.
	return at
}
