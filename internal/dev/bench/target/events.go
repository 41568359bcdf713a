package target

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/veltrane/packlog/internal/repository/logevent"
)

// ListEvents returns the accepted operations of the repository name, oldest first.
func (c *Cluster) ListEvents(ctx context.Context, name string) ([]logevent.Event, error) {
	url := c.endpoints.InstanceURLs[0] + "/api/v1/repositories/" + name + "/events"
	var events []logevent.Event
	for query := ""; ; {
		body, err := openURL(ctx, url+query, http.Header{"Authorization": {"Bearer " + c.endpoints.Token}})
		if err != nil {
			return nil, err
		}
		var page struct {
			Events  []logevent.Event `json:"events"`
			Next    string           `json:"next"`
			HasMore bool             `json:"has_more"`
		}
		err = errors.Join(json.NewDecoder(body).Decode(&page), body.Close())
		events, query = append(events, page.Events...), "?after="+page.Next
		if err != nil || !page.HasMore {
			return events, err
		}
	}
}
