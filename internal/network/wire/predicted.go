package wire

import "github.com/keysweep/keysweep/internal/network/transport"

// predictedAudit is the result of a GET_PROVIDERS that was sent with the first query of a session.
type predictedAudit struct {
	key   []byte
	reply transport.Reply
}

// takePredictedAudit returns the key of the audit to send with the next query, or nil. Only the first query of a session has one.
func (s *session) takePredictedAudit() []byte {
	predict := s.hooks.PredictAudit
	if s.hooks.PredictAudit = nil; predict == nil || !s.profile.pipelines {
		return nil
	}
	if key := predict(); isSHA256Key(key) {
		return key
	}
	return nil
}

// readPredictedAudit reads the reply for key from stockStream. After an error GetProviders sends the query again.
func (s *session) readPredictedAudit(key []byte) {
	builder := s.newReplyBuilder()
	s.stockStream.extendReadDeadline()
	if err := s.stockStream.readReply(getProviders, 0, builder.visitField); err != nil {
		s.stockStream.closeWithError(err)
		s.stockStream = nil
		return
	}
	s.predicted = &predictedAudit{key, builder.Reply}
}
