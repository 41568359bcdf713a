package chaos

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// blobPadding makes a blob worth storing as a delta of its predecessor.
const blobPadding = "This line is the same in every version of the file, so that a delta can copy it.\n"

const authorName, authorEmail = "Chaos", "chaos@example.com"

// commit is a commit that some client has created. The nil commit stands for an absent ref.
type commit struct {
	value      historycheck.Value
	id, treeID object.ID
	blobID     object.ID
	blob       []byte
	createdAt  time.Time
	parents    []*commit
	// historySize is an upper bound of the commits that this one reaches.
	historySize int
	// isFetched is set once a client has started to fetch the commit.
	isFetched atomic.Bool
}

func (c *commit) getValue() historycheck.Value {
	if c == nil {
		return historycheck.Absent
	}
	return c.value
}

func (c *commit) getID() object.ID {
	if c == nil {
		return object.ID{}
	}
	return c.id
}

func (c *commit) formatMessage() string { return fmt.Sprintf("Value %d\n", c.value) }

// getFirstParent returns the value that the commit's ref had before it, or nil.
func (c *commit) getFirstParent() *commit {
	if c == nil || len(c.parents) == 0 {
		return nil
	}
	return c.parents[0]
}

// commitTable holds every commit of a run, so that any client can build on, and
// verify, what another has pushed.
type commitTable struct {
	byID      sync.Map
	lastValue atomic.Uint32
}

func (t *commitTable) findCommit(id object.ID) (*commit, bool) {
	found, isKnown := t.byID.Load(id)
	if !isKnown {
		return nil, false
	}
	return found.(*commit), true
}

// createCommit adds a unique commit to thinPack. Its tree also holds the blobs
// of its parents, and its own blob is a delta of the first parent's.
func (t *commitTable) createCommit(thinPack *packBuilder, parents ...*commit) *commit {
	created := &commit{value: historycheck.Value(t.lastValue.Add(1)), blob: []byte(blobPadding + rand.Text()), parents: parents, historySize: 1, createdAt: time.Now()}
	created.blobID = thinPack.addBlob(created.blob, created.getFirstParent())
	entries := []object.TreeEntry{{Name: []byte("file"), Mode: object.ModeFile, ID: created.blobID}}
	signature := fmt.Appendf(nil, "%s <%s> %d +0000", authorName, authorEmail, created.createdAt.Unix())
	content := object.Commit{Author: signature, Committer: signature, Message: []byte(created.formatMessage())}
	for index, parent := range parents {
		entries = append(entries, object.TreeEntry{Name: fmt.Append(nil, "parent-", index), Mode: object.ModeFile, ID: parent.blobID})
		content.Parents = append(content.Parents, parent.id)
		created.historySize += parent.historySize
	}
	created.treeID = thinPack.addObject(object.TypeTree, object.EncodeTree(entries))
	content.Tree = created.treeID
	created.id = thinPack.addObject(object.TypeCommit, object.EncodeCommit(content))
	t.byID.Store(created.id, created)
	return created
}

type packBuilder struct {
	headers  []pack.EntryHeader
	payloads [][]byte
}

func (b *packBuilder) addObject(objectType object.Type, content []byte) object.ID {
	b.headers, b.payloads = append(b.headers, pack.EntryHeader{Type: objectType}), append(b.payloads, content)
	return object.SHA1.HashObject(objectType, content)
}

func (b *packBuilder) addBlob(content []byte, base *commit) object.ID {
	if base == nil {
		return b.addObject(object.TypeBlob, content)
	}
	b.headers = append(b.headers, pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: base.blobID})
	b.payloads = append(b.payloads, pack.CreateDelta(nil, base.blob, content, 2*len(content)))
	return object.SHA1.HashObject(object.TypeBlob, content)
}

func (b *packBuilder) encodePack() []byte {
	var encoded bytes.Buffer // Writes to it do not fail.
	writer, _ := pack.NewWriter(&encoded, object.SHA1, uint32(len(b.headers)))
	for index, header := range b.headers {
		_ = writer.CompressEntry(header, b.payloads[index])
	}
	_, _ = writer.WriteTrailer()
	return encoded.Bytes()
}

var errIncompletePack = errors.New("the fetched pack is invalid or incomplete")

// verifyPack hashes every object of a fetched pack, and requires all that wants reach.
func verifyPack(data []byte, wants []*commit) error {
	indexed, err := pack.Index(context.Background(), bytes.NewReader(data), pack.IndexOptions{Format: object.SHA1, Concurrency: 1})
	if err != nil {
		return fmt.Errorf("%w: %w", errIncompletePack, err)
	}
	defer indexed.Spool.Close()
	received := make(map[object.ID]bool, len(indexed.Entries))
	for _, entry := range indexed.Entries {
		received[entry.ID] = true
	}
	for pending := slices.Clone(wants); len(pending) > 0; pending = pending[1:] {
		reached := pending[0]
		if !received[reached.id] || !received[reached.treeID] || !received[reached.blobID] {
			return fmt.Errorf("%w: it lacks commit %s (value %d), its tree or its blob", errIncompletePack, reached.id, reached.value)
		}
		pending = append(pending, reached.parents...)
	}
	return nil
}
