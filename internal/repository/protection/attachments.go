package protection

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	maxConcurrentListReads = 16
	// maxCachedAttachments bounds the memory of a Matcher at about 30 MB.
	maxCachedAttachments = 200_000
)

// ListAttachments returns the attachments of packs, except those of lostLists. Any other error fails the call.
func ListAttachments(ctx context.Context, reader Reader, packs []*repostate.Pack) (files []File, lostLists LostLists, _ error) {
	if slices.ContainsFunc(packs, (*repostate.Pack).IsCohort) {
		return nil, nil, repostate.ErrCollapsed
	}
	owners := slices.DeleteFunc(slices.Clone(packs), func(pack *repostate.Pack) bool { return !attachment.IsOwner(pack) })
	var mutex sync.Mutex
	lostLists = LostLists{}
	lists, err := parallel.Map(ctx, parallel.NewPool(maxConcurrentListReads), owners, func(ctx context.Context, owner *repostate.Pack) ([]attachment.Attachment, error) {
		list, err := attachment.ReadList(ctx, reader, owner)
		if !attachment.IsListLost(err) {
			return list, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		lostLists[owner.Key] = err
		return nil, nil
	})
	if err != nil {
		return nil, nil, err
	}
	for index, list := range lists {
		for _, attached := range list {
			files = append(files, File{Key: attached.Key, Size: attached.Size, Pack: owners[index]})
		}
	}
	return files, lostLists, nil
}

// Matcher finds the attachments among the keys of a listing. It reads only the attachment lists
// whose ranges have such a key, and its memory does not grow with the attachments. It is safe for concurrent use.
type Matcher struct {
	reader Reader
	mutex  sync.Mutex
	// lists has, by the key of an owner, the set of the keys.GetIdentity of its attachments. cachedCount is their total number.
	lists       map[string]map[string]bool
	cachedCount int
}

// NewMatcher does no I/O.
func NewMatcher(reader Reader) *Matcher {
	return &Matcher{reader: reader, lists: make(map[string]map[string]bool)}
}

// VisitAttachments calls visit, from one goroutine at a time, for each of storeKeys and each of packs that owns it.
// A pack whose list is absent or damaged owns every key of its attachment.Range, so no attachment is ever omitted.
func (m *Matcher) VisitAttachments(ctx context.Context, packs []*repostate.Pack, storeKeys []string, visit func(key string, owner *repostate.Pack)) error {
	if slices.ContainsFunc(packs, (*repostate.Pack).IsCohort) {
		return repostate.ErrCollapsed
	}
	owners := slices.DeleteFunc(slices.Clone(packs), func(pack *repostate.Pack) bool { return !attachment.IsOwner(pack) })
	if len(owners) == 0 {
		return nil
	}
	candidates := sortCandidates(storeKeys)
	owners = slices.DeleteFunc(owners, func(owner *repostate.Pack) bool { return len(candidates.selectRange(attachment.GetRange(owner))) == 0 })
	var mutex sync.Mutex
	return parallel.ForEach(ctx, parallel.NewPool(maxConcurrentListReads), owners, func(ctx context.Context, owner *repostate.Pack) error {
		isAttached, err := m.loadList(ctx, owner)
		if err != nil && !attachment.IsListLost(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, listed := range candidates.selectRange(attachment.GetRange(owner)) {
			if err != nil || isAttached[keys.GetIdentity(listed.key)] {
				visit(listed.key, owner)
			}
		}
		return nil
	})
}

func (m *Matcher) loadList(ctx context.Context, owner *repostate.Pack) (map[string]bool, error) {
	m.mutex.Lock()
	isAttached := m.lists[owner.Key]
	m.mutex.Unlock()
	if isAttached != nil {
		return isAttached, nil
	}
	list, err := attachment.ReadList(ctx, m.reader, owner)
	if err != nil {
		return nil, err
	}
	isAttached = make(map[string]bool, len(list))
	for _, attached := range list {
		isAttached[strings.Clone(keys.GetIdentity(attached.Key))] = true // The manifest in the key is five times as long.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cachedCount += len(list); m.cachedCount > maxCachedAttachments {
		m.lists, m.cachedCount = make(map[string]map[string]bool), len(list)
	}
	m.lists[owner.Key] = isAttached
	return isAttached, nil
}

// candidate is the key of a stored pack.
type candidate struct {
	key  string
	base uint64
}

// candidateIndex has the candidates of each repository in ascending order of base.
type candidateIndex map[reponame.Name][]candidate

func sortCandidates(storeKeys []string) candidateIndex {
	index := candidateIndex{}
	for _, key := range storeKeys {
		if content, isPack := keys.ParseContentKey(key); isPack {
			name, _ := keys.ParseRepository(key)
			index[name] = append(index[name], candidate{key, content.Base})
		}
	}
	for _, candidates := range index {
		slices.SortFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.base, right.base) })
	}
	return index
}

func (i candidateIndex) selectRange(bases attachment.Range) []candidate {
	candidates, compareBase := i[bases.Repository], func(listed candidate, base uint64) int { return cmp.Compare(listed.base, base) }
	start, _ := slices.BinarySearchFunc(candidates, bases.MinBase, compareBase)
	count, _ := slices.BinarySearchFunc(candidates[start:], bases.MaxBase+1, compareBase)
	return candidates[start : start+count]
}
