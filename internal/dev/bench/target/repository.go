package target

import (
	"context"
	"net/http"
)

// CountLivePacks returns the pack_count of the repository name from the JSON API.
func (c *Cluster) CountLivePacks(ctx context.Context, name string) (int, error) {
	var description struct {
		PackCount int `json:"pack_count"`
	}
	err := c.endpoints.Client.WithURL(c.endpoints.RequestURLs[0]).CallAPI(ctx, http.MethodGet, name, nil, &description)
	return description.PackCount, err
}
