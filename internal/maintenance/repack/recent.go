package repack

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

// The limits trade bytes of each cold read for round trips: see journal/recent-history.md.
const (
	// maxRecentBytes bounds the entries, rows and lookup pairs of the blobs of tierRecent, and
	// separately those of its commits and trees, whose absence costs round trips at each level.
	maxRecentBytes = 256 << 10
	// indexBytesPerObject is the size of a row and of a lookup pair.
	indexBytesPerObject = 42
	// maxRecentCommitCount and maxRecentObjectSize bound the objects that are encoded again in order to join tierRecent.
	maxRecentCommitCount = 128
	maxRecentObjectSize  = 1 << 20
	// minRecentHistoryPackSize is the size up to which a pack is read whole, so that it needs no tierRecent.
	minRecentHistoryPackSize = 4 << 20
)

// markRecentHistory raises to tierRecent the snapshots of the default branch's
// first-parent ancestors, and returns the raised nodes, newest first. It requires markTips.
func (c *catalog) markRecentHistory(ctx context.Context) (recent []int32, err error) {
	commit, w := c.findHead(), c.newWorker(1)
	if commit == noNode || c.staging.spool.Size() <= minRecentHistoryPackSize {
		return nil, nil
	}
	for count := 0; count < maxRecentCommitCount && len(recent) < maxRecentBytes/indexBytesPerObject; count++ {
		if commit, err = w.readFirstParent(commit); err != nil || commit == noNode {
			return recent, err
		}
		marked, err := w.markCommitTree(ctx, commit, tierRecent)
		if err != nil {
			return nil, err
		}
		for _, index := range marked {
			if current := &c.nodes[index]; current.Type == object.TypeBlob && current.Size > maxRecentObjectSize {
				current.tier = tierHistory
			} else {
				recent = append(recent, index)
			}
		}
	}
	return recent, nil
}

// trimRecentHistory keeps in tierRecent the first members of recent that fit in
// maxRecentBytes together with their delta bases. It requires their final encodings.
func (c *catalog) trimRecentHistory(recent []int32) {
	for _, index := range recent {
		c.nodes[index].tier = tierHistory
	}
	blobBudget, otherBudget := int64(maxRecentBytes), int64(maxRecentBytes)
	for _, index := range recent {
		var chain []int32
		var chainBytes int64
		for link := index; link != noNode && c.nodes[link].tier == tierHistory; link = c.nodes[link].base {
			chain, chainBytes = append(chain, link), chainBytes+c.nodes[link].Length+indexBytesPerObject
		}
		budget := &otherBudget
		if c.nodes[index].Type == object.TypeBlob {
			budget = &blobBudget
		}
		if chainBytes <= min(*budget, maxRecentBytes/8) { // One large entry must not displace many commits.
			*budget -= chainBytes
			for _, link := range chain {
				c.nodes[link].tier = tierRecent
			}
		}
	}
}
