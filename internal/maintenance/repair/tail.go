package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// tail is a log from its first missing slot on.
type tail struct {
	*inventory
	// start is the state before that slot.
	start *repostate.State
	// records holds the later slots that remain, and the missing ones that have a copy.
	records map[uint64]*repostate.SlotRecord
	// positions holds the position of each stored slot.
	positions map[uint64]repostate.Position
	// digests holds the Record.AcceptedDigest of each stored slot that has one.
	digests map[uint64]repostate.UploadDigest
	gaps    []gap
	// lfsFloorProofs holds what later operations show about the steps of Git LFS removals.
	lfsFloorProofs []lfsFloorProof
	// unknownSlots holds the other missing slots, oldest first.
	unknownSlots []uint64
	// candidates are the uploads that an unknown slot may have held, oldest first.
	candidates []*candidate
	// recorded holds the accepted operations of records, in their order.
	recorded []*candidate
	// forks holds the forks whose pins were placed after start, by pin ID.
	forks []fork
	// damagedForks holds the holders of such pins whose own log is damaged.
	damagedForks []reponame.Name
	// absentPackKeys holds the packs that the store lacks, of candidates and of copied slots.
	absentPackKeys []string
	// packReadErrors holds, by key, the errors of those packs whose reads failed for the whole retry period.
	packReadErrors map[string]error
}

// loadTail reads every slot, because the log must be readable without its checkpoints after the repair.
func loadTail(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name, stored *inventory, copies map[uint64][]byte) (t *tail, err error) {
	log := logs.Open(name)
	t = &tail{inventory: stored, start: &repostate.State{}, records: map[uint64]*repostate.SlotRecord{}, positions: map[uint64]repostate.Position{}}
	t.digests = map[uint64]repostate.UploadDigest{0: {}}
	if err := t.readRecords(ctx); err != nil {
		return nil, err
	}
	for _, slot := range t.missingSlots {
		if copies[slot] == nil {
			t.unknownSlots = append(t.unknownSlots, slot)
		} else if t.records[slot], err = repostate.DecodeRecord(copies[slot], slot); err != nil {
			return nil, fmt.Errorf("%w: decode the copy of slot %d: %w", ErrUnrepairable, slot, err)
		}
	}
	if err := t.readCandidates(ctx, log); err != nil {
		return nil, err
	}
	if err := t.loadRefFiles(logstore.NewRefFileReader(ctx, store)); err != nil {
		return nil, err
	}
	t.findGaps()
	if err := t.readForks(ctx, logs, name); err != nil {
		return nil, err
	}
	return t, t.findAbsentPacks(ctx, store)
}

// loadRefFiles loads those of the copied slots and the candidates.
func (t *tail) loadRefFiles(read repostate.RefFileReader) (err error) {
	for _, slot := range t.missingSlots {
		if record := t.records[slot]; record != nil && err == nil {
			err = record.LoadRefFiles(read)
		}
	}
	for index := 0; err == nil && index < len(t.candidates); index++ {
		err = t.candidates[index].Operation.GetRefFile().Load(read)
	}
	return err
}

func (t *tail) readRecords(ctx context.Context) error {
	return t.visitRecords(ctx, func(slot uint64, record *repostate.SlotRecord, readErr error) error {
		switch {
		case errors.Is(readErr, repostate.ErrDamaged):
			return fmt.Errorf("slot %d is %w, but was intact at the first read; run repair again", slot, repostate.ErrDamaged)
		case readErr != nil:
			return readErr
		case slot == t.start.Slot+1:
			t.start = t.start.Apply(record)
		default:
			t.records[record.Slot] = record
		}
		if record.WriterID != 0 && !record.IsLegacy() {
			t.digests[slot] = record.AcceptedDigest
		}
		if record.WriterID != 0 { // A rebuilt slot has lost its stamp.
			t.positions[record.Slot] = record.GetPosition()
		}
		return nil
	})
}

func (t *tail) readCandidates(ctx context.Context, log *repolog.Log) error {
	isDecided := map[repostate.UploadID]bool{}
	for _, slot := range slices.Sorted(maps.Keys(t.records)) {
		for _, decision := range t.records[slot].Decisions {
			if isDecided[decision.ID] = true; decision.Verdict.IsAccepted() {
				t.recorded = append(t.recorded, newAcceptedCandidate(decision.Operation, slot))
			}
		}
	}
	if len(t.unknownSlots) == 0 {
		return nil
	}
	t.addReplacementCandidates(isDecided)
	proposals, err := log.Writer.ReadProposals(ctx, t.start, slices.Max(t.unknownSlots))
	if err != nil {
		return err
	}
	for _, proposal := range proposals {
		if slots := t.listWindow(proposal.UploadWindow); len(slots) > 0 && !isDecided[proposal.UploadWindow.ID] {
			c := newCandidate(proposal, slots)
			c.isLegacy = c.Operation.Position == nil
			if c.Operation.IsVersion1 { // That version has no preconditions.
				c.Operation.SetObservedSlot(c.lastSlot)
			}
			if position := c.Operation.CutPosition(); position != nil {
				stored, isStored := t.positions[position.Slot]
				c.isForeign = isStored && stored != *position
			}
			t.candidates = append(t.candidates, c)
		}
	}
	return nil
}

// findAbsentPacks sets absentPackKeys and packReadErrors. A manifest or a copy can outlive the pack that it names.
func (t *tail) findAbsentPacks(ctx context.Context, store objstore.Store) error {
	const maxConcurrentReads = 32
	var mutex sync.Mutex
	t.packReadErrors = map[string]error{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, c := range slices.Concat(t.candidates, t.recorded) {
		if c.Operation.Pack == nil || !t.isMissing(c.firstSlot) {
			continue
		}
		group.Go(func() error {
			_, err := store.Get(ctx, c.Operation.Pack.Key, objstore.Range{Length: 1})
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case errors.Is(err, objstore.ErrNotFound):
				t.absentPackKeys = append(t.absentPackKeys, c.Operation.Pack.Key)
			case errors.Is(err, objstore.ErrUnavailable):
				t.packReadErrors[c.Operation.Pack.Key] = err
			default:
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// listOperations returns the operations of the candidates and records, in no particular order.
func (t *tail) listOperations() (operations []*repostate.Operation) {
	for _, candidate := range t.candidates {
		if !candidate.isForeign {
			operations = append(operations, candidate.Operation)
		}
	}
	for _, record := range t.records {
		for _, decision := range record.Decisions {
			operations = append(operations, decision.Operation)
		}
	}
	return operations
}

// listWindow returns the unknown slots that may hold window, oldest first.
// A checkpoint within the window shows on which side of it the decision lies.
func (t *tail) listWindow(window repostate.UploadWindow) []uint64 {
	base, expiry := window.Base, window.Expiry
	for slot, checkpoint := range t.checkpoints {
		if checkpoint.state.NeedsDecision(window) {
			base = max(base, slot)
		} else {
			expiry = min(expiry, slot)
		}
	}
	start, _ := slices.BinarySearch(t.unknownSlots, base+1)
	end, _ := slices.BinarySearch(t.unknownSlots, expiry+1)
	return t.unknownSlots[start:max(start, end)]
}

// estimateTime returns the time of a lost slot whose predecessor has previousTime. It is exact if a checkpoint shows that the slot has changed the ref rules.
func (t *tail) estimateTime(slot uint64, previousTime repostate.Timestamp) repostate.Timestamp {
	for _, checkpoint := range t.checkpoints {
		if checkpoint.state.ConfiguredSlot == slot && checkpoint.state.RefRulesChangedAt > previousTime {
			return checkpoint.state.RefRulesChangedAt
		}
	}
	return t.getLatestTime(slot)
}

// getLatestTime returns the time of the first record or checkpoint from slot on, or else the current time. Retention and
// grace periods count from a slot's time, so an earlier time would shorten them.
func (t *tail) getLatestTime(slot uint64) repostate.Timestamp {
	for ; slot <= t.head; slot++ {
		if record := t.records[slot]; record != nil {
			return record.Time
		} else if checkpoint := t.checkpoints[slot]; checkpoint != nil {
			return checkpoint.state.Time
		}
	}
	return repostate.NewTimestamp(time.Now())
}
