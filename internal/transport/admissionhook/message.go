package admissionhook

import (
	"encoding/json"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// message is the body of a request to the service.
type message struct {
	Type        string          `json:"type"`
	Timestamp   time.Time       `json:"timestamp"`
	Repository  reponame.Name   `json:"repository"`
	Actor       string          `json:"actor"`
	Updates     []messageUpdate `json:"updates"`
	PushOptions []string        `json:"push_options,omitempty"`
	Objects     []messageObject `json:"objects"`
	Token       string          `json:"token"`
}

// messageUpdate has the value "" for an absent ref.
type messageUpdate struct {
	Ref string `json:"ref"`
	Old string `json:"old"`
	New string `json:"new"`
}

type messageObject struct {
	ID    string   `json:"id"`
	Type  string   `json:"type"`
	Size  int64    `json:"size"`
	Paths []string `json:"paths,omitempty"`
}

func encodeMessage(name reponame.Name, write *repository.ProposedWrite, token string, now time.Time) []byte {
	body := message{
		Type: "write.proposed", Timestamp: now.UTC(), Repository: name, Actor: write.Actor, PushOptions: write.Options, Token: token,
		Updates: make([]messageUpdate, len(write.Updates)), Objects: make([]messageObject, len(write.NewObjects)),
	}
	for index, update := range write.Updates {
		body.Updates[index] = messageUpdate{Ref: update.Name, Old: update.Old.String(), New: update.New.String()}
	}
	for index, added := range write.NewObjects {
		entry, typeName := &write.Entries[added.EntryIndex], "lfs"
		if !write.IsLFSObject {
			typeName = entry.Type.String()
		}
		body.Objects[index] = messageObject{ID: entry.ID.String(), Type: typeName, Size: entry.Size, Paths: added.Paths}
	}
	encoded, _ := json.Marshal(body) // Every field has an encoding.
	return encoded
}
