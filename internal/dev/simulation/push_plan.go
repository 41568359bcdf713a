package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	defaultBranch = "refs/heads/main"
	fileCount     = 2
	// sharedBlobCount is small, so that unrelated commits share blobs and trees, and pruned ones come back.
	sharedBlobCount = 6
	largeBlobSize   = 70 << 10
	// bulkTagCount is enough refs for delta checkpoints.
	bulkTagCount = 260
)

// branchNames holds the shared branches. The last one conflicts with the second.
var branchNames = []string{defaultBranch, "refs/heads/topic", "refs/heads/fix", "refs/heads/next", "refs/heads/topic/nested"}

// pushPlan builds a push as git would, from the refs that a client has seen.
type pushPlan struct {
	*client
	refs    refMap
	updates []repostate.RefUpdate
	// known holds what the client believes the server has, and needed what the push must leave there.
	known, needed objectSet
}

func (c *client) newPushPlan(refs refMap) *pushPlan {
	return &pushPlan{client: c, refs: refs, known: c.model.getReachable(refs)}
}

func (p *pushPlan) String() string {
	var parts []string
	for _, update := range p.updates[:min(len(p.updates), 3)] {
		parts = append(parts, fmt.Sprintf("%s %.8s..%.8s", update.Name, update.Old, update.New))
	}
	return strings.Join(parts, ", ")
}

func (p *pushPlan) addUpdate(name string, tip *gitObject) {
	p.updates = append(p.updates, repostate.RefUpdate{Name: name, Old: p.refs[name], New: tip.getID()})
	p.needed = p.needed.unite(p.objects.getClosure(tip.getID()))
}

func (p *pushPlan) addRandomUpdates() {
	for _, index := range p.random.Perm(p.scenario.branchCount)[:drawElement(p.random, 1, 1, 1, 2)] {
		p.addUpdate(branchNames[index], p.drawNewValue(p.objects.findObject(p.refs[branchNames[index]])))
	}
	switch {
	case p.scenario.hasManyRefs && len(p.refs) < bulkTagCount/2:
		commit := p.buildCommit(nil)
		for index := range bulkTagCount {
			p.addUpdate(fmt.Sprintf("refs/tags/bulk%d", index), commit)
		}
	case p.random.IntN(10) == 0:
		p.addUpdate("refs/tags/release", p.objects.addTag(p.actor, p.buildCommit(p.drawAdvertisedCommit())))
	}
	if p.random.IntN(8) == 0 { // The pack also holds a commit that no ref reaches.
		p.needed = p.needed.unite(p.buildCommit(p.drawAdvertisedCommit()).closure)
	}
}

// drawNewValue returns the next value of a branch, or nil to delete it.
func (p *pushPlan) drawNewValue(current *gitObject) *gitObject {
	other := p.drawAdvertisedCommit()
	switch percentile := p.random.IntN(100); {
	case percentile < 20 && current != nil:
		return nil
	case percentile < 30 && other != nil:
		return other
	case percentile < 40:
		return p.buildCommit(nil)
	case percentile < 50:
		return p.buildCommit(other)
	case percentile < 60:
		if former := p.drawFormerCommit(); former == nil || p.random.IntN(2) == 0 {
			return p.buildCommit(former)
		} else if former != current {
			return former
		}
	case percentile < 65 && current != nil && other != nil && other != current:
		return p.objects.addCommit(p.actor, other.references[0], current, other)
	}
	return p.buildCommit(current)
}

// drawAdvertisedCommit returns the value of a random branch, or nil.
func (p *pushPlan) drawAdvertisedCommit() *gitObject { return p.drawCommit(p.refs) }

// drawFormerCommit returns a former value of a branch, or nil. The client
// assumes that the server still has it, which may be wrong.
func (p *pushPlan) drawFormerCommit() *gitObject {
	var versions []*version
	p.runLocked(func() { versions = p.getLog().versions })
	former := p.drawCommit(drawElement(p.random, versions[max(0, len(versions)-12):]...).refs)
	p.known = p.known.unite(p.objects.getClosure(former.getID()))
	return former
}

func (c *client) drawCommit(refs refMap) *gitObject {
	branches := slices.DeleteFunc(slices.Collect(maps.Keys(refs)), func(name string) bool { return !strings.HasPrefix(name, "refs/heads/") })
	if slices.Sort(branches); len(branches) == 0 {
		return nil
	}
	return c.objects.findObject(refs[drawElement(c.random, branches...)])
}

// buildCommit returns a commit that changes one file of parent, or a root commit if parent is nil.
func (p *pushPlan) buildCommit(parent *gitObject) *gitObject {
	if parent == nil {
		return p.objects.addCommit(p.actor, p.objects.addTree([]*gitObject{p.drawBlob(), p.drawBlob()}))
	}
	blobs := slices.Clone(parent.references[0].references[:fileCount]) // This omits the files of queued sources.
	blobs[p.random.IntN(fileCount)] = p.drawBlob()
	return p.objects.addCommit(p.actor, p.objects.addTree(blobs), parent)
}

func (p *pushPlan) drawBlob() *gitObject {
	variant := p.random.IntN(sharedBlobCount)
	if p.random.IntN(3) == 0 {
		variant = p.random.Int()
	}
	content := fmt.Appendf(nil, "%svariant %d\n", strings.Repeat("a line that all variants share\n", 4), variant)
	if p.scenario.hasLargeBlobs && variant == 0 {
		content = make([]byte, largeBlobSize)
		_, _ = rand.NewChaCha8([32]byte{byte(p.random.IntN(2))}).Read(content) // It never returns an error.
	}
	return p.objects.addObject(object.TypeBlob, content)
}

// buildPack returns the pack, or nil, and the objects that it requires the server to have.
func (p *pushPlan) buildPack() (data []byte, required objectSet) {
	sent := p.needed.subtract(p.known)
	if p.random.IntN(12) == 0 { // Git also sends objects that the server has.
		sent = p.needed
	}
	objects := shuffleObjects(p.random, p.objects.listObjects(sent))
	if len(objects) > 1 && p.random.IntN(30) == 0 { // A faulty client omits one.
		sent, objects = sent.subtract(objectSet{}.add(objects[0])), objects[1:]
	}
	if required = p.needed.subtract(sent); len(objects) == 0 {
		return nil, required
	}
	data, usedBases := buildPack(p.random, objects, p.objects.listObjects(p.needed.subtract(sent).subtract(p.needed.subtract(p.known))))
	return data, required.unite(usedBases)
}
