package simulation

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// model derives what every repository must be from the writes to the bucket.
// It uses the server's decoders, but none of its rules: it checks outcomes, and
// knows nothing of floors or of validation.
type model struct {
	*recorder
	objects *objectTable
	// retentionEnd is the time until which no former ref value may lose an object.
	retentionEnd time.Time
	// retention is how long each former value keeps its objects after that. It is 0 if clocks are skewed.
	retention time.Duration

	logs     map[reponame.Name]*logModel
	isStored map[string]bool
	// isRoutingPart holds the keys under packs/ that the routing index has written, which are no git packs.
	isRoutingPart map[string]bool
	// refFiles holds the content of each ref file that was ever stored.
	refFiles map[string][]byte
	// packs and uploads hold everything that was ever stored.
	packs   map[string]packContent
	uploads map[repostate.UploadID]keys.Upload
	// storedAt holds when each upload was stored, and firstWriteAt when each actor first tried to write.
	storedAt     map[repostate.UploadID]time.Time
	firstWriteAt map[string]time.Time
	// lateWrites holds the stalled requests by their actors.
	lateWrites map[string]lateWrite
	// isDecided holds every upload that has a verdict.
	isDecided map[repostate.UploadID]bool
	// verdicts holds the verdicts on each client's operation, and isRefused
	// the operations whose client was told that nothing has changed.
	verdicts  map[operationKey][]repostate.Verdict
	isRefused map[operationKey]bool
	// isRenamed holds the renames that succeeded, whose redirect may be that of another actor.
	isRenamed map[operationKey]bool
}

// operationKey names one step of a client's request. Each request has its own actor.
type operationKey struct{ actor, kind string }

// logModel is the history of one repository name.
type logModel struct {
	name reponame.Name
	// versions holds the initial version, and the version after each accepted operation.
	versions   []*version
	operations []acceptedOperation
	// slotVersions and states hold, by slot, the model's version and the server's state.
	slotVersions []*version
	states       []*repostate.State
	// pins holds the version that each pin covers.
	pins map[uint64]*version
}

func newModel(recorder *recorder, objects *objectTable, parameters *scenario) *model {
	m := &model{
		recorder: recorder, objects: objects, retentionEnd: parameters.getRetentionEnd(), retention: parameters.getExactRetention(),
		logs: map[reponame.Name]*logModel{}, isStored: map[string]bool{}, isRoutingPart: map[string]bool{}, refFiles: map[string][]byte{},
		packs:   map[string]packContent{},
		uploads: map[repostate.UploadID]keys.Upload{}, isDecided: map[repostate.UploadID]bool{},
		storedAt: map[repostate.UploadID]time.Time{}, firstWriteAt: map[string]time.Time{}, lateWrites: map[string]lateWrite{},
		verdicts: map[operationKey][]repostate.Verdict{}, isRefused: map[operationKey]bool{}, isRenamed: map[operationKey]bool{},
	}
	for _, name := range append(slices.Clip(repositoryNames), damagedName) {
		initial := &version{}
		m.logs[name] = &logModel{
			name: name, versions: []*version{initial}, slotVersions: []*version{initial}, states: []*repostate.State{{}}, pins: map[uint64]*version{},
		}
	}
	return m
}

func (l *logModel) getLatest() *version { return l.versions[len(l.versions)-1] }

// protectsKey reports whether key is live or pinned.
func (l *logModel) protectsKey(key string) bool {
	return l.getLatest().usesKey(key) || slices.ContainsFunc(slices.Collect(maps.Values(l.pins)), func(pinned *version) bool { return pinned.usesKey(key) })
}

// listVersionsSince returns start and all later versions.
func (l *logModel) listVersionsSince(start *version) []*version { return l.versions[start.sequence:] }

func (m *model) observeNewObject(key string, data []byte) {
	m.isStored[key] = true
	name, _ := keys.ParseRepository(key)
	if upload, ok := keys.ParseUploadKey(key); ok {
		id := repostate.UploadID(upload.Hash[:])
		m.uploads[id], m.storedAt[id] = upload, time.Now()
	}
	if checkpoint, ok := keys.ParseCheckpointKey(key); ok {
		m.checkCheckpoint(m.logs[name], checkpoint, data)
	}
	if isLatestKey(key) {
		m.checkLatestCheckpoint(m.logs[name], data)
	}
	if isSlotKey(key) {
		slot, _ := keys.ParseSlotKey(key)
		m.observeSlot(m.logs[name], slot, data)
	}
	if _, isPack := keys.ParsePackKey(key); isPack && (len(data) == 0 || m.isRoutingPart[key]) {
		return // An upload marker or a part of a routing run. It holds no object, so a state that relied on it would fail the other checks.
	} else if isPack && !bytes.HasPrefix(data, []byte("PACK")) {
		m.refFiles[key] = data
		return
	}
	if strings.HasSuffix(key, ".pack") {
		content, err := m.objects.parsePack(data, objectSet{}, func(entry packEntry) (string, *gitObject) { return m.followPointer(key, entry) })
		if m.packs[key] = content; err != nil {
			m.reportViolation(checkSelfContained, "%s: %v", key, err)
		}
	}
}

// followPointer returns the attachment and the blob that entry, an entry of the pack with ownerKey, locates, or a nil blob.
func (m *model) followPointer(ownerKey string, entry packEntry) (attachmentKey string, blob *gitObject) {
	encoded := pack.Deflate(pack.AppendEntryHeader(nil, entry.EntryHeader), entry.payload)
	original, err := attachment.ParseEntry(object.SHA1, "", encoded) // A repair stores the copy of an owner before those of its attachments.
	if err != nil {
		return "", nil
	}
	return attachment.ResolveKey(ownerKey, original.Key), m.packs[original.Key].objectsByOffset[original.Offset]
}

func (m *model) observeDeletion(key string) {
	if isSlotKey(key) {
		m.reportViolation(checkSlotsImmutable, "%s was deleted", key)
	}
	delete(m.isStored, key)
	for _, name := range repositoryNames {
		if m.logs[name].getLatest().usesKey(key) || m.logs[name].protectsRefFile(key) {
			m.reportViolation(checkLiveDataStored, "%s was deleted while it is live in %s", key, name)
		}
	}
}

func (l *logModel) protectsRefFile(key string) bool {
	return repostate.NewKeySet(l.states[len(l.states)-1].DescribeRefFiles())[key]
}

func (m *model) observeRenameSuccess(key operationKey) {
	m.isRenamed[key] = true
	if m.isRefused[key] {
		m.reportViolation(checkRejectionFinal, "a rename of %s succeeded after its copy was refused", key.actor)
	}
}

func (m *model) checkCheckpoint(log *logModel, name keys.Checkpoint, data []byte) {
	if m.incrementCount("checkpoint"); name.BaseSlot > 0 {
		m.incrementCount("checkpoint: delta")
	}
	checkpoint, err := repostate.DecodeCheckpoint(data, name.Slot, name.BaseSlot)
	if err != nil || name.Slot >= uint64(len(log.states)) || !checkpoint.MatchesState(log.states[name.Slot]) || !bytes.Equal(data, checkpoint.Encode()) {
		m.reportViolation(checkCheckpoint, "checkpoint %+v of %s differs from the replay of its log", name, log.name)
	}
}

func (m *model) checkLatestCheckpoint(log *logModel, data []byte) {
	if checkpoint, err := repostate.DecodeFullCheckpoint(data); err != nil {
		m.reportViolation(checkCheckpoint, "latest checkpoint of %s: %v", log.name, err)
	} else {
		m.checkCheckpoint(log, keys.Checkpoint{Slot: checkpoint.Metadata.Slot}, data)
	}
}

func (m *model) observeSlot(log *logModel, slot uint64, data []byte) {
	record, err := repostate.DecodeRecord(data, slot)
	if err != nil || slot != uint64(len(log.states)) {
		m.reportViolation(checkSlotsImmutable, "slot %d of %s follows slot %d; decoding error: %v", slot, log.name, len(log.states)-1, err)
		return
	}
	_ = record.LoadRefFiles(func(key string) ([]byte, error) { // It returns no error.
		if m.incrementCount("ref file"); !m.isStored[key] {
			m.reportViolation(checkLiveDataStored, "slot %d of %s creates a fork without its ref file %s", slot, log.name, key)
		}
		return m.refFiles[key], nil
	})
	if m.incrementCount("slot"); record.IntervalMilliseconds > 0 {
		m.incrementCount("slot: paced")
	}
	for _, decision := range record.Decisions {
		operation := decision.Operation
		m.addEvent("%s slot %d: %s of %s: %s %s", log.name, slot, operation.GetKind(), operation.Actor, decision.Verdict.Code, decision.Verdict.Message)
		m.incrementCount("verdict: " + operation.GetKind() + " " + decision.Verdict.Code.String())
		m.checkDecision(slot, decision)
		if decision.Verdict.IsAccepted() {
			m.checkOperation(log, operation)
			m.checkPreconditions(log, decision)
			m.checkLateWrite(log, operation)
			next := m.applyOperation(log, record, operation)
			log.operations = append(log.operations, acceptedOperation{operation, time.Now(), record.Time, next.exists() && !log.getLatest().exists()})
			log.versions = append(log.versions, next)
			m.checkVersion(log)
		}
	}
	state := log.states[slot-1].Apply(record)
	log.states, log.slotVersions = append(log.states, state), append(log.slotVersions, log.getLatest())
	if difference := log.getLatest().findDifference(state); difference != "" {
		m.reportViolation(checkState, "state of %s after slot %d differs from the model in its %s", log.name, slot, difference)
	}
}
