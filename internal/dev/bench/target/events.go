package target

import (
	"context"
	"net/http"

	"github.com/veltrane/packlog/internal/repository/logevent"
)

// ListEvents returns the accepted operations of the repository name, oldest first.
func (c *Cluster) ListEvents(ctx context.Context, name string) ([]logevent.Event, error) {
	client := c.endpoints.Client.WithURL(c.endpoints.InstanceURLs[0])
	var events []logevent.Event
	for query := ""; ; {
		var page struct {
			Events  []logevent.Event `json:"events"`
			Next    string           `json:"next"`
			HasMore bool             `json:"has_more"`
		}
		err := client.CallAPI(ctx, http.MethodGet, name+"/events"+query, nil, &page)
		events, query = append(events, page.Events...), "?after="+page.Next
		if err != nil || !page.HasMore {
			return events, err
		}
	}
}
