package repogen

import (
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/dev/gitclient"
)

const (
	lockfilePath             = "package-lock.json"
	filesPerDependency       = 12
	medianDependencyFileSize = 3800
	// dependencyStream separates the content of dependencies from that of the repository with the same seed.
	dependencyStream = 1 << 63
)

// Dependencies holds files that many agents commit identically.
type Dependencies struct{ files []fileChange }

// GenerateDependencies returns fileCount files under node_modules/.
func GenerateDependencies(seed uint64, fileCount int) Dependencies {
	source, files := newContentSource(seed, dependencyStream), make([]fileChange, fileCount)
	for index := range files {
		files[index].path = fmt.Sprintf("node_modules/package-%d/file-%d.js", index/filesPerDependency, index)
		files[index].content = source.generateText(source.pickSize(medianDependencyFileSize))
	}
	return Dependencies{files}
}

// AddLockfile returns r after a commit that adds a lockfile of about size bytes to the default branch, and the push of that commit.
func (r *Repository) AddLockfile(seed uint64, size int) (*Repository, gitclient.PushRequest, error) {
	author := r.NewAgent(seed, "lockfile")
	var content []byte
	for len(content) < size {
		content = author.source.appendLockfileLine(content)
	}
	author.Dependencies.files = []fileChange{{lockfilePath, content}}
	push, err := author.CreateCommit(r.GetHeadVersion())
	return r.withHead(push.Version), push.GetRequest(r.GetHead().Name, r.GetHead().ID), err
}

// editLockfile inserts one line into the lockfile of root, if the agent edits it.
func (a *Agent) editLockfile(root *node) []fileChange {
	if !a.EditsLockfile {
		return nil
	}
	content := root.findFile(lockfilePath).content
	offset := findLineStart(content, a.source.IntN(len(content)))
	return []fileChange{{lockfilePath, slices.Concat(content[:offset], a.source.appendLockfileLine(nil), content[offset:])}}
}

func (s contentSource) appendLockfileLine(content []byte) []byte {
	const format = "    \"node_modules/%s\": { \"version\": \"1.%d.0\", \"integrity\": \"sha512-%x\" },\n"
	return fmt.Appendf(content, format, s.pickWord(), s.IntN(30), s.generateBinary(24))
}
