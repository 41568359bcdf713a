package advertise

import (
	"context"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AdvertisePush encodes PlanPush of a state that is loaded whole.
func (c *Cache) AdvertisePush(state *repostate.State, client Client, capabilities protocol.Capabilities) *Response {
	return c.Encode(context.Background(), PlanPush(state.MustViewRefs(), client, capabilities, nil))
}

// AdvertiseFetch encodes PlanFetch of a state that is loaded whole.
func (c *Cache) AdvertiseFetch(state *repostate.State, client Client, capabilities protocol.Capabilities) *Response {
	return c.Encode(context.Background(), PlanFetch(state.MustViewRefs(), client, capabilities))
}

// ListRefs encodes PlanList of a state that is loaded whole.
func (c *Cache) ListRefs(state *repostate.State, query ListQuery) *Response {
	return c.Encode(context.Background(), PlanList(state.MustViewRefs(), query))
}
