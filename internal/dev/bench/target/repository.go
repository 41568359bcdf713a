package target

import (
	"context"
	"encoding/json"
	"net/http"
)

// CountLivePacks returns the pack_count of the repository name from the JSON API.
func (c *Cluster) CountLivePacks(ctx context.Context, name string) (int, error) {
	body, err := openURL(ctx, c.endpoints.RequestURLs[0]+"/api/v1/repositories/"+name, http.Header{"Authorization": {"Bearer " + c.endpoints.Token}})
	if err != nil {
		return 0, err
	}
	defer body.Close()
	var description struct {
		PackCount int `json:"pack_count"`
	}
	err = json.NewDecoder(body).Decode(&description)
	return description.PackCount, err
}
