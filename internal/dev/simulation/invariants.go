package simulation

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkDecision checks that an upload is decided once and in its window, and
// that a client's request takes effect once, and not after its refusal.
func (m *model) checkDecision(slot uint64, decision repostate.Decision) {
	upload, wasStored := m.uploads[decision.ID]
	switch {
	case m.isDecided[decision.ID]:
		m.reportViolation(checkDecidedOnce, "upload %x is decided again in slot %d", decision.ID, slot)
	case !wasStored || slot <= upload.Base || slot > upload.Expiry:
		m.reportViolation(checkDecidedOnce, "upload %x is decided in slot %d, outside its window %d to %d", decision.ID, slot, upload.Base+1, upload.Expiry)
	}
	m.isDecided[decision.ID] = true
	operation := decision.Operation
	if operation.Push != nil && operation.Pack != nil && !upload.HasPack {
		m.incrementCount("push uploaded again")
	}
	key := operationKey{operation.Actor, operation.GetKind()}
	if isQueueStep(operation) {
		key.kind = queueStepKind
	}
	if decision.Verdict.IsAccepted() {
		if m.isRefused[key] {
			m.reportViolation(checkRejectionFinal, "%v is accepted in slot %d after its refusal", key, slot)
		}
		if m.isAccepted(key) && slices.Contains([]string{"push", "delete", "configure", "add_large_objects"}, key.kind) {
			m.reportViolation(checkDecidedOnce, "%v is accepted again in slot %d", key, slot)
		}
	}
	m.verdicts[key] = append(m.verdicts[key], decision.Verdict)
}

func (m *model) isAccepted(key operationKey) bool {
	return slices.ContainsFunc(m.verdicts[key], repostate.Verdict.IsAccepted)
}

// checkOperation checks that the latest version admits an accepted operation.
func (m *model) checkOperation(log *logModel, operation *repostate.Operation) {
	current := log.getLatest()
	switch {
	case operation.Push != nil:
		m.checkQueuePush(current, operation)
		if codes := m.listRejectionCodes(current, operation.Push.Updates); len(codes) > 0 {
			m.reportViolation(checkOrder, "push of %s is accepted, expected one of %v", operation.Actor, codes)
		}
	case operation.Create != nil:
		m.checkCreate(log, operation.Create)
		m.checkRenamedOnce(log, operation.Create)
	case operation.Delete != nil && operation.Delete.RedirectTo != "":
		hasCopy := slices.ContainsFunc(m.logs[operation.Delete.RedirectTo].versions, func(target *version) bool {
			origin := target.renamedFrom
			return origin != nil && origin.frozenSlot == current.frozenSlot && maps.Equal(origin.refs, current.refs)
		})
		if current.status != repostate.Frozen || !hasCopy {
			m.reportViolation(checkLifecycle, "%s is redirected to %s, which never had its refs", log.name, operation.Delete.RedirectTo)
		}
	case operation.Replace != nil:
		inputs := current.resolveInputs(operation.Replace)
		m.checkInputsAreOwn(log, inputs)
		kept := m.getOutputObjects(operation)
		for _, key := range operation.Replace.Holders {
			if isCondemned, isLive := current.packs[key]; isLive && !isCondemned {
				kept = kept.unite(m.packs[key].objects)
			}
		}
		for _, key := range inputs {
			if current.packs[key] {
				m.reportViolation(checkGarbage, "a replacement retains the objects of the condemned pack %s", key)
			}
			if !kept.containsAll(m.packs[key].objects) {
				m.reportViolation(checkSelfContained, "the replacement of %s lacks some of its objects", key)
			}
		}
	case operation.Promote != nil:
		if !m.getReachable(current.refs).containsAll(m.getOutputObjects(operation)) {
			m.reportViolation(checkGarbage, "%s promotes objects that no ref reaches", operation.Pack.Key)
		}
	}
}

func (m *model) getOutputObjects(operation *repostate.Operation) objectSet {
	if operation.Pack == nil {
		return objectSet{}
	}
	return m.packs[operation.Pack.Key].objects
}

// listRejectionCodes returns every reason for which current must reject updates.
func (m *model) listRejectionCodes(current *version, updates []repostate.RefUpdate) (codes []repostate.VerdictCode) {
	if current.renameTarget != "" {
		codes = append(codes, repostate.Renamed)
	}
	isPresentAfterPush := func(name string) bool {
		if index := slices.IndexFunc(updates, func(update repostate.RefUpdate) bool { return update.Name == name }); index >= 0 {
			return !updates[index].New.IsZero()
		}
		return !current.refs[name].IsZero()
	}
	for _, update := range updates {
		if current.refs[update.Name] != update.Old {
			codes = append(codes, repostate.Stale)
		}
		if old := m.objects.findObject(update.Old); old != nil && slices.Contains(current.protected, update.Name) && !m.objects.getClosure(update.New).contains(old) {
			codes = append(codes, repostate.Protected)
		}
		if !current.queue.allowsUpdate(update) {
			codes = append(codes, repostate.Protected)
		}
	}
	for _, name := range branchNames {
		if directory := name[:strings.LastIndexByte(name, '/')]; isPresentAfterPush(name) && isPresentAfterPush(directory) {
			codes = append(codes, repostate.NameConflict)
		}
	}
	return codes
}

// checkCreate requires a fork to have the refs that its pin covers, and a
// restored repository to have refs that it had before.
func (m *model) checkCreate(log *logModel, create *repostate.Create) {
	refs := refMap{}
	for _, ref := range create.ListRefs() {
		refs[ref.Name] = ref.ID
	}
	hasSameRefs := func(other *version) bool {
		return maps.Equal(other.getCopiedRefs(create), refs)
	}
	origin := m.findOrigin(log, create)
	switch {
	case log.getLatest().exists():
		m.reportViolation(checkLifecycle, "%s is created while it exists", log.name)
	case origin == nil && (create.Source != nil || create.RestoredPinID != 0):
		m.reportViolation(checkLifecycle, "%s is created from a pin that does not exist", log.name)
	case create.Source != nil && !hasSameRefs(origin), create.Source == nil && !slices.ContainsFunc(log.versions, hasSameRefs):
		m.reportViolation(checkLifecycle, "%s is created with refs that its origin did not have", log.name)
	}
}

// checkVersion checks that the latest version is stored, closed and fetchable.
func (m *model) checkVersion(log *logModel) {
	current := log.getLatest()
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(current.packs)), slices.Sorted(maps.Values(current.lfsObjectKeys))) {
		if !m.isStored[key] {
			m.reportViolation(checkLiveDataStored, "%s is live in %s, but not in the bucket", key, log.name)
		}
		m.requireLive(log, m.packs[key].closure, checkClosure, key)
	}
	for _, key := range current.attachmentKeys {
		if !m.isStored[key] {
			m.reportViolation(checkLiveDataStored, "%s is an attachment of a live pack of %s, but not in the bucket", key, log.name)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(current.packs)) {
		if _, isParsed := m.packs[key]; m.isStored[key] && strings.HasSuffix(key, ".pack") && !isParsed {
			m.reportViolation(checkSelfContained, "%s is live in %s, but is empty", key, log.name)
		}
	}
	m.requireLive(log, m.getReachable(current.refs), checkFetchable, "a ref")
	if time.Now().Before(m.retentionEnd) {
		m.requireLive(log, current.retained, checkRetention, "a former ref value")
	}
	for _, value := range current.formerValues {
		if m.retention > 0 && time.Since(value.replacedAt) < m.retention {
			m.requireLive(log, m.objects.getClosure(value.id), checkRetention, "a recently replaced ref value")
		}
	}
}

func (m *model) requireLive(log *logModel, required objectSet, check, referrer string) {
	if live := log.getLatest().live; !live.containsAll(required) {
		m.reportViolation(check, "%s reaches %v, which no live pack of %s holds", referrer, m.objects.listObjects(required.subtract(live)), log.name)
	}
}

func (m *model) getReachable(refs refMap) (reachable objectSet) {
	for _, id := range refs {
		if tip := m.objects.findObject(id); !reachable.contains(tip) {
			reachable = reachable.unite(tip.closure)
		}
	}
	return reachable
}
