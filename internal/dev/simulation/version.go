package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

type refMap = map[string]object.ID

// version is the model of a repository after one accepted operation. It is immutable.
type version struct {
	sequence      uint64
	deletionCount int
	status        repostate.Status
	renameTarget  reponame.Name
	// renamedFrom is the frozen version of which this repository began as a copy, or nil.
	renamedFrom *version
	frozenSlot  uint64
	refs        refMap
	protected   []string
	// packs tells of each live pack whether it is condemned.
	packs map[string]bool
	// attachmentKeys holds the attachments of the live packs.
	attachmentKeys []string
	// inheritedPacks holds the packs with which a fork or a renamed repository began.
	inheritedPacks map[string]bool
	// lfsObjectKeys holds the key of each Git LFS object.
	lfsObjectKeys map[string]string
	// live holds the objects in packs, and retained all that a ref has reached since the creation.
	live, retained objectSet
	formerValues   []formerValue
	queue          queueModel
}

// formerValue is a ref value that a push replaced.
type formerValue struct {
	id         object.ID
	replacedAt time.Time
}

func (v *version) exists() bool { return v.status == repostate.Active || v.status == repostate.Frozen }

func (v *version) usesKey(key string) bool {
	_, isLivePack := v.packs[key]
	return isLivePack || slices.Contains(v.attachmentKeys, key) || slices.Contains(slices.Collect(maps.Values(v.lfsObjectKeys)), key)
}

// applyOperation returns the version after an accepted operation.
func (m *model) applyOperation(log *logModel, record *repostate.SlotRecord, operation *repostate.Operation) *version {
	previous := log.getLatest()
	next := new(*previous)
	next.sequence++
	next.packs = copyMap(previous.packs)
	switch {
	case operation.Push != nil:
		next.status, next.renameTarget, next.refs = repostate.Active, "", copyMap(previous.refs)
		for _, update := range operation.Push.Updates {
			if !update.Old.IsZero() {
				next.formerValues = append(slices.Clip(next.formerValues), formerValue{update.Old, record.Time.ToTime()})
			}
			m.setRef(next, update.Name, update.New)
		}
	case operation.Create != nil:
		next = m.applyCreate(log, operation.Create)
		next.deletionCount = previous.deletionCount
	case operation.Delete != nil:
		next = log.applyDelete(operation.Delete)
	case operation.Freeze != nil:
		next.status, next.renameTarget, next.frozenSlot = repostate.Frozen, operation.Freeze.Target, record.Slot
		if next.renameTarget == "" {
			next.status = repostate.Active
		}
	case operation.Configure != nil:
		next.protected = slices.DeleteFunc(slices.Concat(previous.protected, operation.Configure.Protect), func(name string) bool {
			return slices.Contains(operation.Configure.Unprotect, name)
		})
	case operation.AddLFSObjects != nil:
		next.addLFSObjects(operation.AddLFSObjects.Objects)
	case operation.AddPin != nil:
		log.pins[next.sequence] = previous
	case operation.Unpin != nil:
		maps.DeleteFunc(log.pins, func(id uint64, _ *version) bool { return slices.Contains(operation.Unpin.PinIDs, id) })
	default:
		next.applyMaintenance(operation)
	}
	next.queue = next.queue.applyOperation(operation)
	if operation.Pack != nil {
		next.packs[operation.Pack.Key] = false
	}
	next.live, next.attachmentKeys = objectSet{}, nil
	for key := range next.packs {
		next.live, next.attachmentKeys = next.live.unite(m.packs[key].objects), append(next.attachmentKeys, m.packs[key].attachmentKeys...)
	}
	slices.Sort(next.attachmentKeys)
	return next
}

func (m *model) setRef(next *version, name string, id object.ID) {
	if id.IsZero() {
		delete(next.refs, name)
	} else {
		next.refs[name], next.retained = id, next.retained.unite(m.objects.getClosure(id))
	}
}

func (m *model) applyCreate(log *logModel, create *repostate.Create) *version {
	next := &version{
		sequence: log.getLatest().sequence + 1, status: repostate.Active,
		refs: refMap{}, protected: create.Settings.Protected, packs: map[string]bool{},
	}
	for _, ref := range create.ListRefs() {
		m.setRef(next, ref.Name, ref.ID)
	}
	next.addLFSObjects(create.LFSObjects)
	if origin := m.findOrigin(log, create); origin != nil {
		for key := range origin.packs {
			next.packs[key] = false
		}
		next.inheritedPacks = origin.inheritedPacks
		if create.Source != nil {
			next.inheritedPacks = origin.packs
		}
		if create.Source != nil && create.Settings.RenamedFrom != "" {
			next.renamedFrom, next.queue = origin, origin.queue
		}
	}
	delete(log.pins, create.RestoredPinID)
	return next
}

// findOrigin returns the version that a fork or a restored repository copies, or nil.
func (m *model) findOrigin(log *logModel, create *repostate.Create) *version {
	if create.Source != nil {
		return m.logs[create.Source.Name].pins[create.Source.PinID]
	}
	return log.pins[create.RestoredPinID]
}

func (l *logModel) applyDelete(deletion *repostate.Delete) *version {
	previous := l.getLatest()
	next := &version{sequence: previous.sequence + 1, deletionCount: previous.deletionCount + 1, status: repostate.Deleted}
	if deletion.RedirectTo != "" {
		next.status, next.renameTarget = repostate.Redirected, deletion.RedirectTo
	} else if previous.exists() {
		l.pins[next.sequence] = previous
	}
	return next
}

// resolveInputs returns the inputs of replace, with the whole key of each one that is live.
func (v *version) resolveInputs(replace *repostate.Replace) []string {
	inputs := slices.Clone(replace.Inputs)
	for key := range v.packs {
		shortKey, _ := keys.CutManifest(key)
		if index := slices.Index(inputs, shortKey); index >= 0 {
			inputs[index] = key
		}
	}
	return inputs
}

func (v *version) applyMaintenance(operation *repostate.Operation) {
	if operation.Replace != nil {
		for _, key := range v.resolveInputs(operation.Replace) {
			delete(v.packs, key)
		}
	}
	for key, isCondemned := range v.packs {
		switch {
		case operation.Retire != nil && operation.Retire.IsCancellation:
			v.packs[key] = false
		case operation.Retire != nil && isCondemned:
			delete(v.packs, key)
		case operation.Condemn != nil && slices.Contains(operation.Condemn.Inputs, key):
			v.packs[key] = true
		}
	}
}

func (v *version) addLFSObjects(added []repostate.LFSObject) {
	v.lfsObjectKeys = copyMap(v.lfsObjectKeys)
	for _, lfsObject := range added {
		v.lfsObjectKeys[lfsObject.OID] = lfsObject.LFSPrefix + lfsObject.OID
	}
}

// findDifference names the first part in which state differs from v, or returns "".
func (v *version) findDifference(state *repostate.State) string {
	packs := map[string]bool{}
	for _, pack := range state.Packs {
		packs[pack.Key] = pack.Condemned
	}
	for ref := range state.MustViewRefs().All() {
		if v.refs[ref.Name] != ref.ID {
			return ref.Name
		}
	}
	switch {
	case state.Status != v.status || state.RenameTarget != v.renameTarget:
		return "status"
	case !slices.Equal(listEntryIDs(state), v.queue.entryIDs):
		return "queue entries"
	case state.Refs.Len() != len(v.refs):
		return "ref count"
	case len(state.Packs) != len(v.packs) || !maps.Equal(packs, v.packs):
		return "packs"
	case state.LFSObjects.Len() != len(v.lfsObjectKeys):
		return "Git LFS object count"
	}
	return ""
}

// copyMap is maps.Clone, but never returns nil.
func copyMap[K comparable, V any](source map[K]V) map[K]V {
	if source == nil {
		return map[K]V{}
	}
	return maps.Clone(source)
}
