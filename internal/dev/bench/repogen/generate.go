package repogen

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

const (
	firstCommitTime   = 1_500_000_000
	maxCommitInterval = 20_000 // seconds
	mergeInterval     = 10     // commits
	maxBranchCommits  = 3
	binarySizeFactor  = 12
	largeFileSize     = 1 << 20
	// fileLocality is the distance in tree order within which one commit's files lie.
	fileLocality = 30
)

// generator builds a history in time order.
type generator struct {
	shape       Shape
	source      contentSource
	pack        *packBuilder
	textPaths   []string
	binaryPaths []string
	popularity  *rand.Zipf
	// pathsByRank maps a popularity rank to an index of textPaths.
	pathsByRank []int
	root        *node
	tip         object.ID
	commitTime  int64
	branches    []gitclient.Ref
	tags        []gitclient.Ref
	topics      []*topic
}

// Generate returns a repository that depends only on shape and seed. Its pack
// is laid out like one from git gc: the newest version of a path is whole, and
// older versions are deltas.
func Generate(shape Shape, seed uint64) (*Repository, error) {
	g := &generator{shape: shape, source: newContentSource(seed, 0), pack: newPackBuilder(), commitTime: firstCommitTime}
	g.addInitialCommit()
	for g.pack.getObjectCount() < shape.ObjectCount || len(g.branches) < shape.BranchCount-1 {
		progress := min(float64(g.pack.getObjectCount())/float64(max(shape.ObjectCount, 1)), 1)
		if len(g.branches) < int(progress*float64(shape.BranchCount-1)) {
			g.addBranch()
			continue
		}
		if float64(len(g.tags)) < progress*float64(shape.TagCount) {
			g.addTag()
		}
		g.advanceDefaultBranch()
	}
	for _, remaining := range g.topics {
		g.mergeTopic(remaining)
	}
	repository := &Repository{
		Refs:   slices.Concat([]gitclient.Ref{{Name: defaultBranch, ID: g.tip}}, g.branches, g.tags),
		Counts: g.pack.counts,
	}
	repository.setSnapshot(g.root, g.commitTime)
	var err error
	repository.Pack, err = g.pack.build(g.root)
	return repository, err
}

func (g *generator) addInitialCommit() {
	directories := g.generateDirectories()
	changes := make([]fileChange, g.shape.FileCount)
	for i := range changes {
		name := fmt.Sprintf("%s_%s%d", g.source.pickWord(), g.source.pickWord(), i)
		filePath := path.Join(directories[g.source.IntN(len(directories))], name)
		size := g.source.pickSize(g.shape.MedianFileSize)
		if i < g.shape.LargeFileCount {
			size = largeFileSize
		}
		if i > 0 && g.source.Float64() < g.shape.BinaryShare {
			changes[i] = fileChange{filePath + ".png", g.source.generateBinary(size * binarySizeFactor)}
			g.binaryPaths = append(g.binaryPaths, changes[i].path)
			continue
		}
		changes[i] = fileChange{filePath + ".go", g.source.generateText(size)}
		g.textPaths = append(g.textPaths, changes[i].path)
	}
	slices.Sort(g.textPaths)
	g.popularity = rand.NewZipf(g.source.Rand, 1.1, 20, uint64(len(g.textPaths)-1))
	g.pathsByRank = g.source.Perm(len(g.textPaths))
	g.root = applyChanges(nil, changes, g.pack.addNewestVersion)
	g.tip = g.addCommit(g.root)
}

// generateDirectories returns the paths of a tree in which each directory has about shape.Subdirectories.
func (g *generator) generateDirectories() []string {
	directories := []string{""}
	for i := 1; i <= g.shape.FileCount/g.shape.FilesPerDirectory; i++ {
		parent := directories[(i-1)/g.shape.Subdirectories]
		directories = append(directories, path.Join(parent, fmt.Sprintf("%s%d", g.source.pickWord(), i)))
	}
	return directories
}

// editFiles returns edits of a popular file and some of its neighbors.
func (g *generator) editFiles(root *node) []fileChange {
	var changes []fileChange
	index := g.pathsByRank[g.popularity.Uint64()]
	for count := 1 + g.source.IntN(g.shape.MaxFilesPerCommit); count > 0 && index < len(g.textPaths); count-- {
		filePath := g.textPaths[index]
		var content []byte
		if file := root.findFile(filePath); file != nil { // A topic branch lacks the paths of later renames.
			content = file.content
		}
		changes = append(changes, fileChange{filePath, g.source.editText(content, g.shape.MaxEditSize)})
		index += 1 + g.source.IntN(fileLocality/g.shape.MaxFilesPerCommit)
	}
	return changes
}

func (g *generator) addCommit(root *node, parents ...object.ID) object.ID {
	return g.addSkewedCommit(0, root, parents...)
}

// addSkewedCommit adds a commit whose time is off by clockSkew seconds.
func (g *generator) addSkewedCommit(clockSkew int64, root *node, parents ...object.ID) object.ID {
	g.commitTime += 1 + g.source.Int64N(maxCommitInterval)
	signature := encodeSignature(g.source.pickWord(), g.commitTime+clockSkew)
	id, content := encodeCommit(root.id, signature, g.source.generateMessage(), parents...)
	g.pack.addObject(object.TypeCommit, content)
	return id
}

func (g *generator) advanceDefaultBranch() {
	if g.shape.IsMonorepo {
		g.advanceMonorepo()
		return
	}
	if g.shape.TopicCount > 0 {
		g.advanceTopic()
		return
	}
	g.root = applyChanges(g.root, g.editFiles(g.root), g.pack.addNewestVersion)
	commit := g.addCommit(g.root, g.tip)
	if g.source.IntN(mergeInterval) == 0 {
		commit = g.addCommit(g.root, g.tip, commit)
	}
	g.tip = commit
}

func (g *generator) addBranch() {
	root, tip := g.root, g.tip
	for range 1 + g.source.IntN(maxBranchCommits) {
		root = applyChanges(root, g.editFiles(root), g.pack.addBranchVersion)
		tip = g.addCommit(root, tip)
	}
	name := fmt.Sprintf("refs/heads/%s/%s-%d", g.source.pickWord(), g.source.pickWord(), len(g.branches))
	g.branches = append(g.branches, gitclient.Ref{Name: name, ID: tip})
}

func (g *generator) addTag() {
	name := fmt.Sprintf("v1.%d.0", len(g.tags))
	content := object.EncodeTag(object.Tag{
		Target: g.tip, TargetType: object.TypeCommit, Name: []byte(name),
		Tagger: encodeSignature("release", g.commitTime), Message: []byte("Release " + name + "\n"),
	})
	g.pack.addObject(object.TypeTag, content)
	g.tags = append(g.tags, gitclient.Ref{Name: "refs/tags/" + name, ID: object.SHA1.HashObject(object.TypeTag, content)})
}
