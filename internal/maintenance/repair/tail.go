package repair

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// tail is a log from its first missing slot on.
type tail struct {
	*inventory
	// start is the state before that slot.
	start *repostate.State
	// records holds the later slots that remain.
	records map[uint64]*repostate.Record
	// candidates are the uploads that a missing slot may have held, oldest first.
	candidates []repostate.Proposal
	// forks holds the forks whose pins were placed after start.
	forks []fork
}

// loadTail reads every slot, because the log must be readable without its checkpoints after the repair.
func loadTail(ctx context.Context, logs *repolog.Client, name reponame.Name, stored *inventory) (*tail, error) {
	log := logs.Open(name)
	t := &tail{inventory: stored, start: &repostate.State{}, records: map[uint64]*repostate.Record{}}
	if err := t.readRecords(ctx, log); err != nil {
		return nil, err
	}
	if err := t.readCandidates(ctx, log); err != nil {
		return nil, err
	}
	var err error
	t.forks, err = readForks(ctx, logs, name, t.start, t.listOperations())
	return t, err
}

func (t *tail) readRecords(ctx context.Context, log *repolog.Log) error {
	firstSlot := uint64(1)
	for _, endSlot := range append(slices.Clone(t.missingSlots), t.head+1) {
		for record, err := range log.ReadRecords(ctx, firstSlot, endSlot-1) {
			switch {
			case err != nil:
				return err
			case firstSlot == 1:
				t.start = t.start.Apply(record)
			default:
				t.records[record.Slot] = record
			}
		}
		firstSlot = endSlot + 1
	}
	return nil
}

func (t *tail) readCandidates(ctx context.Context, log *repolog.Log) error {
	isDecided := map[repostate.UploadID]bool{}
	for _, record := range t.records {
		for _, decision := range record.Decisions {
			isDecided[decision.ID] = true
		}
	}
	proposals, err := log.ReadProposals(ctx, t.start, slices.Max(t.missingSlots))
	t.candidates = slices.DeleteFunc(proposals, func(candidate repostate.Proposal) bool { return isDecided[candidate.UploadWindow.ID] })
	return err
}

// listOperations returns the operations of the candidates and records, in no particular order.
func (t *tail) listOperations() (operations []*repostate.Operation) {
	for _, candidate := range t.candidates {
		operations = append(operations, candidate.Operation)
	}
	for _, record := range t.records {
		for _, decision := range record.Decisions {
			operations = append(operations, decision.Operation)
		}
	}
	return operations
}

// listWindow returns the missing slots that may hold window, oldest first.
func (t *tail) listWindow(window repostate.UploadWindow) []uint64 {
	start, _ := slices.BinarySearch(t.missingSlots, window.Base+1)
	end, _ := slices.BinarySearch(t.missingSlots, window.Expiry+1)
	return t.missingSlots[start:max(start, end)]
}

// getLatestTime returns the time of the first record or checkpoint from slot on. Retention and
// grace periods count from a slot's time, so an earlier time would shorten them.
func (t *tail) getLatestTime(slot uint64) repostate.Timestamp {
	for ; ; slot++ {
		if record := t.records[slot]; record != nil {
			return record.Time
		} else if checkpoint := t.checkpoints[slot]; checkpoint != nil {
			return checkpoint.time
		}
	}
}
