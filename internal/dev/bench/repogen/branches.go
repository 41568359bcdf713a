package repogen

import (
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// EncodeEmptyCommit returns the child of the default branch's tip that changes no file and is unique to branch.
func (r *Repository) EncodeEmptyCommit(branch string) (object.ID, []byte) {
	return encodeCommit(r.root.id, encodeSignature("agent", r.commitTime+1), branch+"\n", r.GetHead().ID)
}

// CreateBranches returns the push that creates each of branches at the commit of EncodeEmptyCommit.
func (r *Repository) CreateBranches(branches []string) (request gitclient.PushRequest, err error) {
	request.Pack, err = writePack(len(branches), func(writer *pack.Writer) error {
		for _, branch := range branches {
			id, content := r.EncodeEmptyCommit(branch)
			request.Updates = append(request.Updates, gitclient.RefUpdate{Name: branch, New: id})
			if err := writer.WriteObject(object.TypeCommit, content); err != nil {
				return err
			}
		}
		return nil
	})
	return request, err
}
