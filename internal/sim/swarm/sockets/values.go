package sockets

import (
	"sync"

	"github.com/ipfs/boxo/ipns"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	recordpb "github.com/libp2p/go-libp2p-record/pb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// valueStore holds a lightweight peer's IPNS records. Like a stock server, it keeps the one with the highest sequence.
type valueStore struct {
	mutex  sync.Mutex
	values map[string][]byte
}

func (v *valueStore) getValue(key []byte) []byte {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.values[string(key)]
}

func (v *valueStore) putValue(key, value []byte) error {
	var validator ipns.Validator
	if err := validator.Validate(string(key), value); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if existing := v.values[string(key)]; existing != nil {
		if index, err := validator.Select(string(key), [][]byte{value, existing}); err != nil || index != 0 {
			return err
		}
	}
	if v.values == nil {
		v.values = map[string][]byte{}
	}
	v.values[string(key)] = value
	return nil
}

// answerValueRequest handles GET_VALUE and PUT_VALUE.
func (s *lightweightStream) answerValueRequest(request *pb.Message) error {
	reply, values := request, &s.endpoint.values
	if request.Type == pb.Message_PUT_VALUE {
		if err := values.putValue(request.Key, request.GetRecord().GetValue()); err != nil {
			return err
		}
	} else {
		reply = &pb.Message{Type: request.Type, Key: request.Key, CloserPeers: pb.RawPeerInfosToPBPeers(s.endpoint.peer.FindCloser(request.Key))}
		if value := values.getValue(request.Key); value != nil {
			reply.Record = &recordpb.Record{Key: request.Key, Value: value}
		}
	}
	body, err := proto.Marshal(reply)
	if err == nil {
		_, err = s.stream.Write(protowire.AppendBytes(nil, body))
	}
	return err
}
