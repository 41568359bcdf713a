package readcase

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
)

// client is the state of a client that applies one fetch response.
type client struct {
	git stockgit.Directory
	// objects is keyed by hexadecimal ID.
	objects      map[string]bool
	shallowLines []string
}

// newClient returns a client that has the objects of git whose IDs are in listing.
func newClient(git stockgit.Directory, listing []byte) *client {
	created := &client{git: git, objects: map[string]bool{}}
	for id := range strings.FieldsSeq(string(listing)) {
		created.objects[id] = true
	}
	return created
}

func (c *client) receive(ctx context.Context, response []byte) error {
	packets := pktline.NewReader(bytes.NewReader(response))
	for line := ""; line != "packfile"; {
		_, payload, err := packets.ReadPacket()
		if err != nil {
			return fmt.Errorf("the response %.200q has no pack: %w", response, err)
		}
		line = strings.TrimSpace(string(payload))
		if strings.Contains(line, "shallow ") {
			c.shallowLines = append(c.shallowLines, line)
		}
	}
	slices.Sort(c.shallowLines)
	indexed, err := pack.Index(ctx, protocol.NewSidebandReader(packets, io.Discard), pack.IndexOptions{
		Limits: pack.NoLimits, SkipCollisionDetection: true, ReadBases: c.readBases,
	})
	if err != nil {
		return err
	}
	for _, entry := range indexed.Entries {
		c.objects[entry.ID.String()] = true
	}
	return indexed.Spool.Close()
}

// readBases is a pack.BaseReader of the objects that the client has.
func (c *client) readBases(ctx context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return !c.objects[id.String()] })
	var input []byte
	for _, id := range ids {
		input = fmt.Appendln(input, id)
	}
	output, err := c.git.RunWithInput(ctx, input, "cat-file", "--batch=%(objecttype) %(objectsize)")
	for index := 0; err == nil && index < len(ids); index++ {
		header, rest, _ := bytes.Cut(output, []byte{'\n'})
		typeName, sizeText, _ := strings.Cut(string(header), " ")
		objectType, typeErr := object.ParseType(typeName)
		size, sizeErr := strconv.Atoi(sizeText)
		if err := cmp.Or(typeErr, sizeErr); err != nil {
			return err
		}
		output, err = rest[size+1:], yield(ids[index], objectType, rest[:size])
	}
	return err
}
