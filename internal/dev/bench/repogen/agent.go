package repogen

import (
	"fmt"
	"hash/fnv"
	"math"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

const (
	agentFileSize    = 2048
	agentEditSize    = 600
	maxFilesPerPush  = 10
	existingFileGoal = 9
	workingSetSize   = 12

	medianPushSize = 20 << 10
	// pushSizeSigma is ln(3 MiB / medianPushSize), divided by the 99th percentile of the standard normal distribution.
	pushSizeSigma = 2.164
	maxPushSize   = 32 << 20
	// typicalEditPackSize is the size of a push without an added binary file.
	typicalEditPackSize = 3 << 10
)

// Commit is one generated commit. It is immutable, so several agents can build on it.
type Commit struct {
	ID object.ID
	// Parent is nil for the tip of the repository's default branch.
	Parent *Commit
	// Generation counts this commit and its generated ancestors.
	Generation int
	// Counts holds the objects of this commit and its generated ancestors.
	Counts ObjectCounts
	// SnapshotCounts holds the objects of a depth-1 clone. It is set only for commits of the default branch.
	SnapshotCounts ObjectCounts
}

// Version is a commit with its tree, which is needed to build on it.
type Version struct {
	*Commit
	root *node
	time int64
}

// GetHeadVersion returns the tip of the default branch.
func (r *Repository) GetHeadVersion() Version {
	counts := ObjectCounts{Full: r.SnapshotCount, Blobless: r.SnapshotCount - r.snapshotBlobCount}
	return Version{Commit: &Commit{ID: r.GetHead().ID, SnapshotCounts: counts}, root: r.root, time: r.commitTime}
}

// Agent generates the commits of one coding agent. Each changes 1 to 10 files of
// about 2 KiB in the agent's working set. An Agent is not safe for concurrent use.
type Agent struct {
	name       string
	source     contentSource
	workingSet []string
	// AssetSize, if positive, adds an incompressible file of that many bytes to each commit.
	AssetSize int
	// HasRealisticSizes adds an incompressible file that gives pushes a median size of 20 KiB and a p99 of 3 MiB.
	HasRealisticSizes bool
	// Dependencies are added by the next commit. Unlike its other objects, they are not unique.
	Dependencies Dependencies
	// EditsLockfile also inserts a line into the file of Repository.AddLockfile, in each commit.
	EditsLockfile bool
}

// NewAgent returns an agent whose commits depend only on r, seed, name and their parents.
func (r *Repository) NewAgent(seed uint64, name string) *Agent {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name))
	agent := &Agent{name: name, source: newContentSource(seed, hash.Sum64())}
	agent.workingSet = agent.pickWorkingSet(r.editablePaths)
	return agent
}

// pickWorkingSet returns existing files from three areas of the tree, and new files beside them.
func (a *Agent) pickWorkingSet(editablePaths []string) []string {
	var paths []string
	for i, index := 0, 0; i < existingFileGoal && len(editablePaths) > 0; i, index = i+1, index+1 {
		if i%3 == 0 {
			index = a.source.IntN(len(editablePaths))
		}
		if filePath := editablePaths[index%len(editablePaths)]; !slices.Contains(paths, filePath) {
			paths = append(paths, filePath)
		}
	}
	for len(paths) < workingSetSize {
		directory := ""
		if len(paths) > 0 {
			directory = path.Dir(paths[a.source.IntN(len(paths))])
		}
		paths = append(paths, path.Join(directory, fmt.Sprintf("%s_%08x.go", a.source.pickWord(), a.source.Uint32())))
	}
	return paths
}

// GetBranch returns the full name of the agent's own branch.
func (a *Agent) GetBranch() string { return "refs/heads/" + a.name + "/work" }

// Push is a new commit and the thin pack that stock git would send for it.
type Push struct {
	Version
	Pack []byte
}

// GetRequest returns the request that moves the ref called name from old to the commit.
func (p Push) GetRequest(name string, old object.ID) gitclient.PushRequest {
	return gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: name, Old: old, New: p.ID}}, Pack: p.Pack}
}

// CreateCommit returns a new child of parent. All of its new objects are unique.
func (a *Agent) CreateCommit(parent Version) (Push, error) {
	return a.createCommit(parent, func(_, _ *node) {})
}

// createCommit is CreateCommit that also passes each new tree and blob to record.
func (a *Agent) createCommit(parent Version, record changeRecorder) (Push, error) {
	commit := &Commit{
		Parent: parent.Commit, Generation: parent.Generation + 1,
		Counts: ObjectCounts{Full: parent.Counts.Full + 1, Blobless: parent.Counts.Blobless + 1},
	}
	edits, assets := slices.Concat(a.editFiles(parent.root), a.editLockfile(parent.root), a.Dependencies.files), a.generateAssets()
	a.Dependencies = Dependencies{}
	var replacements [][2]*node
	root := applyChanges(parent.root, slices.Concat(edits, assets), func(previous, current *node) {
		record(previous, current)
		replacements = append(replacements, [2]*node{previous, current})
		commit.Counts.Full++
		if current.mode == object.ModeTree {
			commit.Counts.Blobless++
		}
	})
	push := Push{Version: Version{Commit: commit, root: root, time: parent.time + 1}}
	var content []byte
	commit.ID, content = encodeCommit(root.id, encodeSignature(a.name, push.time), a.source.generateMessage(), parent.ID)
	var err error
	push.Pack, err = writePack(1+len(replacements), func(writer *pack.Writer) error {
		if err := writer.WriteObject(object.TypeCommit, content); err != nil {
			return err
		}
		for _, replacement := range slices.Backward(replacements) {
			if err := writeThinEntry(writer, replacement[0], replacement[1]); err != nil {
				return err
			}
		}
		return nil
	})
	for _, asset := range assets {
		root.findFile(asset.path).content = nil // No later commit edits it, and a long run must not retain it.
	}
	return push, err
}

func (a *Agent) generateAssets() (changes []fileChange) {
	addAsset := func(directory string, size int) {
		if size > 0 {
			name := fmt.Sprintf("asset_%08x.bin", a.source.Uint32())
			changes = append(changes, fileChange{path.Join(directory, name), a.source.generateBinary(size)})
		}
	}
	addAsset("", a.AssetSize)
	if a.HasRealisticSizes {
		const minUniqueSize = 16
		if size := int(min(medianPushSize*math.Exp(pushSizeSigma*a.source.NormFloat64()), maxPushSize)) - typicalEditPackSize; size >= minUniqueSize {
			addAsset(path.Dir(a.workingSet[0]), size)
		}
	}
	return changes
}

func (a *Agent) editFiles(root *node) []fileChange {
	changes := make([]fileChange, 1+a.source.IntN(maxFilesPerPush))
	for i, index := range a.source.Perm(len(a.workingSet))[:len(changes)] {
		changes[i].path = a.workingSet[index]
		if file := root.findFile(changes[i].path); file != nil && file.content != nil {
			// An edit inserts more than it deletes, so a long run would quadruple the files.
			edited := a.source.editText(file.content, agentEditSize)
			changes[i].content = edited[:min(len(edited), max(len(file.content), agentFileSize))]
		} else {
			changes[i].content = a.source.generateText(agentFileSize)
		}
	}
	return changes
}

// writeThinEntry writes current as a delta against previous if, as git requires, that halves its size.
func writeThinEntry(writer *pack.Writer, previous, current *node) error {
	if previous != nil && previous.content != nil {
		if delta := pack.CreateDelta(nil, previous.content, current.content, len(current.content)/2); delta != nil {
			return writer.CompressEntry(pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: previous.id}, delta)
		}
	}
	return writer.WriteObject(current.mode.GetType(), current.content)
}
