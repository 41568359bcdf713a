// Package dnsserver announces instances to HAProxy through DNS over TCP on loopback, as a headless Service of Kubernetes does.
package dnsserver

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// ServiceName has one SRV record per instance.
const ServiceName = "_http._tcp.packlog.test"

// Server answers for ServiceName and for the host names of the instances.
type Server struct {
	// FailsQueries makes every answer a server failure.
	FailsQueries atomic.Bool
	// AnswerDelay is the time.Duration before each answer.
	AnswerDelay atomic.Int64
	// ServiceQueryCount counts the queries for ServiceName. HAProxy has applied an answer when it sends the next query.
	ServiceQueryCount atomic.Int64

	listener    net.Listener
	instances   atomic.Pointer[[]netip.AddrPort]
	cancel      context.CancelFunc
	connections sync.WaitGroup
}

// Start listens on a free port. addresses are those of SetInstances. The caller closes the result.
func Start(addresses ...string) (_ *Server, err error) {
	s := &Server{}
	if err := s.SetInstances(addresses...); err != nil {
		return nil, err
	}
	if s.listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.connections.Go(func() {
		for {
			connection, err := s.listener.Accept()
			if err != nil {
				return
			}
			s.connections.Go(func() { s.serveConnection(ctx, connection) })
		}
	})
	return s, nil
}

// GetAddress returns the host and port of s.
func (s *Server) GetAddress() string { return s.listener.Addr().String() }

// SetInstances replaces the announced instances. Each of addresses has an IPv4 address or a host name, and a port.
func (s *Server) SetInstances(addresses ...string) error {
	instances := make([]netip.AddrPort, len(addresses))
	for index, address := range addresses {
		resolved, err := net.ResolveTCPAddr("tcp4", address)
		if err != nil {
			return err
		}
		instances[index] = netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())
	}
	s.instances.Store(&instances)
	return nil
}

// Close ends every connection.
func (s *Server) Close() {
	_ = s.listener.Close()
	s.cancel()
	s.connections.Wait()
}

// GetHostName returns the target of the SRV record of the instance at an IPv4 address with a port.
func GetHostName(address string) string {
	return strings.NewReplacer(".", "-", ":", "-").Replace(address) + ".packlog.test"
}

func (s *Server) serveConnection(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	for {
		var size uint16
		if binary.Read(connection, binary.BigEndian, &size) != nil {
			return
		}
		query := make([]byte, size)
		if _, err := io.ReadFull(connection, query); err != nil {
			return
		}
		time.Sleep(time.Duration(s.AnswerDelay.Load()))
		response, err := s.answerQuery(query)
		if err == nil {
			_, err = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
		}
		if err != nil {
			return
		}
	}
}

func (s *Server) answerQuery(data []byte) ([]byte, error) {
	var query dnsmessage.Message
	if err := query.Unpack(data); err != nil || len(query.Questions) != 1 {
		return nil, fmt.Errorf("expected a query with one question: %w", err)
	}
	question := query.Questions[0]
	response := dnsmessage.Message{Header: dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true}, Questions: query.Questions}
	if question.Type == dnsmessage.TypeSRV {
		s.ServiceQueryCount.Add(1)
	}
	if s.FailsQueries.Load() {
		response.RCode = dnsmessage.RCodeServerFailure
		return response.Pack()
	}
	instances := *s.instances.Load()
	for _, instance := range instances {
		host := dnsmessage.MustNewName(GetHostName(instance.String()) + ".")
		address := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: host, Class: dnsmessage.ClassINET}, Body: &dnsmessage.AResource{A: instance.Addr().As4()}}
		switch {
		case question.Type == dnsmessage.TypeSRV && question.Name.String() == ServiceName+".":
			// A weight of 100 is divided among the records, so it can round to 0.
			service := &dnsmessage.SRVResource{Weight: uint16(100 / len(instances)), Port: instance.Port(), Target: host}
			response.Answers = append(response.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}, Body: service})
			response.Additionals = append(response.Additionals, address)
		case question.Type == dnsmessage.TypeA && question.Name.String() == host.String():
			response.Answers = append(response.Answers, address)
		}
	}
	rand.Shuffle(len(response.Answers), func(left, right int) {
		response.Answers[left], response.Answers[right] = response.Answers[right], response.Answers[left]
	})
	return response.Pack()
}
