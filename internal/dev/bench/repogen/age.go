package repogen

import (
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// Mainline generates successive commits of the default branch, each by a new agent.
type Mainline struct {
	repository   *Repository
	seed         uint64
	authorPrefix string
	tip          Version
	counter      *snapshotCounter
}

// NewMainline returns a Mainline that starts at the tip of r's default branch.
func (r *Repository) NewMainline(seed uint64, authorPrefix string) *Mainline {
	return &Mainline{repository: r, seed: seed, authorPrefix: authorPrefix, tip: r.GetHeadVersion(), counter: newSnapshotCounter(r.root)}
}

// CreateCommit returns the next commit, with its SnapshotCounts.
func (m *Mainline) CreateCommit() (Push, error) {
	author := m.repository.NewAgent(m.seed, fmt.Sprintf("%s-%d", m.authorPrefix, m.tip.Generation))
	push, err := author.createCommit(m.tip, func(previous, current *node) {
		m.counter.addPaths(previous, -1)
		m.counter.addPaths(current, 1)
	})
	push.SnapshotCounts = m.counter.counts
	m.tip = push.Version
	return push, err
}

// AdvanceDefaultBranch returns r after commitCount further commits, and the pushes that add them.
// The Pack of the result lacks their objects.
func (r *Repository) AdvanceDefaultBranch(seed uint64, commitCount int) (*Repository, []gitclient.PushRequest, error) {
	mainline, requests := r.NewMainline(seed, "author"), make([]gitclient.PushRequest, commitCount)
	for index := range requests {
		push, err := mainline.CreateCommit()
		if err != nil {
			return nil, nil, err
		}
		requests[index] = push.GetRequest(r.GetHead().Name, push.Parent.ID)
	}
	return r.withHead(mainline.tip), requests, nil
}

// withHead returns r with tip, a descendant of its head, as the default branch.
func (r *Repository) withHead(tip Version) *Repository {
	advanced := &Repository{
		Refs: slices.Clone(r.Refs), Pack: r.Pack, Source: r.Source,
		Counts: r.Counts.Add(tip.Counts),
	}
	advanced.Refs[0].ID = tip.ID
	advanced.setSnapshot(tip.root, tip.time)
	return advanced
}
