package repogen

import (
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// AdvanceDefaultBranch returns r after commitCount further commits, each by a new agent, and the pushes that add them.
// The Pack of the result lacks their objects.
func (r *Repository) AdvanceDefaultBranch(seed uint64, commitCount int) (*Repository, []gitclient.PushRequest, error) {
	tip, requests := r.GetHeadVersion(), make([]gitclient.PushRequest, commitCount)
	for index := range requests {
		push, err := r.NewAgent(seed, fmt.Sprintf("author-%d", index)).CreateCommit(tip)
		if err != nil {
			return nil, nil, err
		}
		requests[index], tip = push.GetRequest(r.GetHead().Name, tip.ID), push.Version
	}
	advanced := &Repository{
		Refs: slices.Clone(r.Refs), Pack: r.Pack,
		Counts: ObjectCounts{Full: r.Counts.Full + tip.Counts.Full, Blobless: r.Counts.Blobless + tip.Counts.Blobless},
	}
	advanced.Refs[0].ID = tip.ID
	advanced.setSnapshot(tip.root, tip.time)
	return advanced, requests, nil
}
