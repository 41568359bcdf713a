package target

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// CountLivePacks returns the pack_count of the repository name from the JSON API.
func (c *Cluster) CountLivePacks(ctx context.Context, name string) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.endpoints.RequestURLs[0]+"/api/v1/repositories/"+name, nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+c.endpoints.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	var description struct {
		PackCount int `json:"pack_count"`
	}
	err = json.NewDecoder(response.Body).Decode(&description)
	return description.PackCount, err
}
