package target

import (
	"context"
	"net/http"
)

// LivePacks is part of a repository's description in the JSON API.
type LivePacks struct {
	Count             int   `json:"pack_count"`
	UnoptimizedSize   int64 `json:"unoptimized_size"`
	UnpromotedUpdates int   `json:"unpromoted_updates"`
}

// DescribeLivePacks returns those of the repository name.
func (c *Cluster) DescribeLivePacks(ctx context.Context, name string) (packs LivePacks, err error) {
	err = c.endpoints.Client.WithURL(c.endpoints.RequestURLs[0]).CallAPI(ctx, http.MethodGet, name, nil, &packs)
	return packs, err
}
