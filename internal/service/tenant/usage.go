package tenant

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxConcurrentReads bounds the states that one measurement loads at once.
	maxConcurrentReads = 64
	// saveTimeout bounds the write of the table, which also follows a canceled measurement.
	saveTimeout = 10 * time.Second
)

// Usage describes the repositories that a namespace has.
type Usage struct {
	// Bytes is the size of the union of their live packs and Git LFS objects.
	Bytes           int64 `json:"bytes"`
	RepositoryCount int   `json:"repositories"`
	// nameCount includes the names of deleted and renamed repositories.
	nameCount int
}

// Meter measures namespaces.
type Meter struct {
	Store          objstore.Store
	OpenRepository func(reponame.Name) *repository.Repository
}

// MeasureUsage returns a usage that includes every write that was confirmed before the call. It lists the namespace, and
// reads only the repositories that have changed since any process last measured it. A repeated call continues a canceled one.
func (m Meter) MeasureUsage(ctx context.Context, namespace string) (Usage, error) {
	run := measurement{Meter: m, namespace: namespace}
	if err := run.readInputs(ctx); err != nil {
		return Usage{}, err
	}
	rowCount := len(run.table.Rows)
	maps.DeleteFunc(run.table.Rows, func(name reponame.Name, _ usageRow) bool { return !run.hasLog[name] })
	run.isChanged = len(run.table.Rows) < rowCount
	changedNames := slices.DeleteFunc(slices.Sorted(maps.Keys(run.hasLog)), func(name reponame.Name) bool {
		row := run.table.Rows[name]
		return row.IsStable && row.MarkerDigest == run.markers[name].digest
	})
	err := parallel.ForEach(ctx, parallel.NewPool(maxConcurrentReads), changedNames, run.updateRow)
	if run.table.deleteUnusedFileSets(); run.isChanged {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), saveTimeout)
		defer cancel()
		_ = putCached(ctx, m.Store, keys.GetUsageTableKey(namespace), tableMagic, run.table) // A read-only instance cannot, and reads the same repositories again.
	}
	return run.table.sumUsage(), err
}

// DeleteMeasurements removes the cached usage of namespace.
func DeleteMeasurements(ctx context.Context, store objstore.Store, namespace string) error {
	return store.Delete(ctx, keys.GetUsageTableKey(namespace), keys.GetUsageTotalKey(namespace))
}

// measurement is one call of MeasureUsage.
type measurement struct {
	Meter
	namespace string
	hasLog    map[reponame.Name]bool
	markers   markersByName
	// mutex guards table and isChanged.
	mutex     sync.Mutex
	table     usageTable
	isChanged bool
}

func (m *measurement) readInputs(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	store := objstore.ConfirmListings(m.Store)
	group.Go(func() (err error) {
		m.table, err = readCached[usageTable](ctx, m.Store, keys.GetUsageTableKey(m.namespace), tableMagic)
		if m.table.Rows == nil || m.table.FileSets == nil {
			m.table = usageTable{Rows: map[reponame.Name]usageRow{}, FileSets: map[uint64]fileSet{}}
		}
		return err
	})
	group.Go(func() (err error) {
		m.markers, err = listMarkers(ctx, store, m.namespace)
		return err
	})
	group.Go(func() error { // A restored repository has no markers.
		m.hasLog = map[reponame.Name]bool{}
		for name, err := range namescan.ScanNames(ctx, store, namescan.Query{Prefixes: []string{m.namespace + "/"}, Limit: objstore.MaxPageKeys - 1}) {
			if err != nil {
				return err
			}
			m.hasLog[name] = true
		}
		return nil
	})
	return group.Wait()
}

// updateRow keeps the last row of a repository whose log is unreadable.
func (m *measurement) updateRow(ctx context.Context, name reponame.Name) error {
	repo := m.OpenRepository(name)
	release, err := repo.Account.AdmitRead(admission.WithRepository(ctx, m.namespace)) // A queue per name would outnumber those of other requests.
	if err != nil {
		return err
	}
	defer release()
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, repostate.ErrUnknownVersion) {
		return nil
	} else if err != nil {
		return err
	}
	files, err := listLiveFiles(ctx, m.Store, repo, state)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	row := usageRow{
		MarkerDigest: m.markers[name].digest, IsStable: !m.markers[name].hasPendingUpload(state), Exists: state.Exists(),
		ExclusiveBytes: files.exclusiveBytes, PackSetID: m.table.addFileSet(files.sharedPacks), LFSSetID: m.table.addFileSet(files.sharedLFSObjects),
	}
	m.table.Rows[name], m.isChanged = row, m.isChanged || row != m.table.Rows[name]
	return nil
}
