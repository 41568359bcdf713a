package verify

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ownersPerRound is the number of attachment lists that are in memory at once.
const ownersPerRound = 16

// quickCheck is the check of the packs that reads only their attachment lists: each file must be stored, with at least its size.
type quickCheck struct {
	*checker
	join *fileJoin
	// owners holds the packs that the state names.
	owners []*repostate.Pack
	// prefixes is the set of the ROOT/NAMESPACE/NAME/ of the required files.
	prefixes  map[string]bool
	lostLists protection.LostLists
}

func (c *checker) checkPacksAreListed(ctx context.Context) error {
	c.report.PackCount = len(c.state.Packs)
	q, fileCount := quickCheck{checker: c, prefixes: map[string]bool{}, lostLists: protection.LostLists{}}, int64(0)
	for _, file := range protection.ListNamedFiles(c.state) {
		if !file.Pack.IsLFSPrefix() {
			q.owners, fileCount = append(q.owners, file.Pack), fileCount+1+attachment.Count(file.Pack)
		}
	}
	q.join = newFileJoin(ctx, c.SpoolDirectory, fileCount/filesPerPartition+1)
	defer q.join.Close()
	if err := q.addRequiredFiles(ctx); err != nil {
		return err
	}
	if err := q.addListedFiles(ctx); err != nil {
		return err
	}
	return q.reportIncompleteFiles(ctx)
}

// listFiles returns owners and their attachments.
func (q *quickCheck) listFiles(ctx context.Context, owners []*repostate.Pack) (files []protection.File, _ error) {
	for _, owner := range owners {
		files = append(files, protection.File{Key: owner.Key, Size: owner.Size, Pack: owner})
	}
	attachments, lostLists, err := protection.ListAttachments(ctx, q.Store, owners)
	maps.Copy(q.lostLists, lostLists)
	return append(files, attachments...), err
}

func (q *quickCheck) addRequiredFiles(ctx context.Context) error {
	for start := 0; start < len(q.owners); start += ownersPerRound {
		owners := q.owners[start:min(start+ownersPerRound, len(q.owners))]
		files, err := q.listFiles(ctx, owners)
		if err != nil {
			return err
		}
		for _, file := range files {
			q.prefixes[strings.Join(strings.SplitAfter(file.Key, "/")[:3], "")] = true
			if err := q.join.addFile(file.Key, file.Size, uint32(start+slices.Index(owners, file.Pack))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (q *quickCheck) addListedFiles(ctx context.Context) error {
	for _, prefix := range slices.Sorted(maps.Keys(q.prefixes)) {
		for info, err := range objstore.ListAll(ctx, q.Store, objstore.ListQuery{Prefix: prefix}) {
			if err == nil {
				err = q.join.addFile(info.Key, info.Size, listedOwner)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// reportIncompleteFiles reads the list of each affected owner again, since the join has no keys.
func (q *quickCheck) reportIncompleteFiles(ctx context.Context) error {
	incomplete, err := q.join.listIncompleteFiles(ctx, maxProblemCount)
	if err != nil {
		return err
	}
	slices.SortStableFunc(incomplete, func(left, right incompleteFile) int { return cmp.Compare(left.ownerIndex, right.ownerIndex) })
	isReported := map[string]bool{}
	for _, found := range incomplete {
		owner, description := q.owners[found.ownerIndex], ""
		if found.keyHash == q.join.hashKey(owner.Key) {
			isReported[owner.Key] = true
		} else if files, err := q.listFiles(ctx, []*repostate.Pack{owner}); err != nil {
			return err
		} else if index := slices.IndexFunc(files, func(file protection.File) bool { return q.join.hashKey(file.Key) == found.keyHash }); index >= 0 {
			description = "attachment " + files[index].Key + ": "
		} else { // The list has been lost since.
			continue
		}
		if found.storedSize == absentSize {
			q.addProblem("pack", owner.Key, "%smissing", description)
		} else {
			q.addProblem("pack", owner.Key, "%shas %d bytes, expected at least %d", description, found.storedSize, found.minSize)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(q.lostLists)) {
		if !isReported[key] {
			q.addProblem("pack", key, "%v", q.lostLists[key])
		}
	}
	return nil
}
