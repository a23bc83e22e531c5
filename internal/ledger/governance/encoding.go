package governance

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// EncodeTo appends the state. Its format version is the protocol of its block.
func (s *State) EncodeTo(w *codec.Writer) {
	w.PutUint8(uint8(s.Protocol.Version))
	w.PutUint8(uint8(s.PipelineDepth))
	s.Parameters.EncodeTo(w)
	w.PutUint32(s.PendingProtocol.Version)
	w.PutUint64(s.PendingProtocol.Height)
	putStrings(w, s.Sites)
	codec.PutEach(w, s.Firms, func(firm chain.Firm) { putFirm(w, firm) })
	codec.PutEach(w, s.Issuers, func(issuer chain.Issuer) { putIssuer(w, issuer) })
	codec.PutList(w, s.Currencies)
	if s.Protocol.HasSchemeControls {
		codec.PutList(w, s.Participants)
		s.encodeControls(w)
	}
	codec.PutEach(w, s.applied, func(change replayRecord) {
		change.digest.EncodeTo(w)
		w.PutString8(change.author)
		w.PutInt64(change.retainUntilMs)
	})
	if s.Protocol.HasMemberSettings {
		encodeKeySettings(s, w)
		codec.PutList(w, s.Quotas)
		codec.PutList(w, s.Declarations)
		codec.PutList(w, s.Observers)
	}
}

// ReadState decodes and validates a State.
func ReadState(r *codec.Reader) *State {
	version := r.ReadUint8()
	if version < chain.ProtocolV1 || version > chain.LatestProtocolVersion {
		r.Fail("governance state has version %d; this release supports %d to %d", version, chain.ProtocolV1,
			chain.LatestProtocolVersion)
	}
	s := &State{
		Protocol:      chain.GetProtocol(uint32(version)),
		PipelineDepth: int(r.ReadUint8()), Parameters: chain.ReadParameters(r),
		PendingProtocol: Activation{r.ReadUint32(), r.ReadUint64()}, Sites: readStrings(r),
	}
	s.Firms = codec.ReadList(r, 45, readFirm)
	s.Issuers = codec.ReadList(r, 9, func(r *codec.Reader) chain.Issuer {
		return chain.Issuer{Name: r.ReadString8(), Currencies: readStrings(r), PaymentKeys: readKeys(r)}
	})
	s.Currencies = codec.ReadList(r, 2, chain.ReadCurrency)
	if s.Protocol.HasSchemeControls {
		s.Participants = codec.ReadList(r, 6, chain.ReadParticipant)
		s.Controls = readControls(r)
	}
	s.applied = codec.ReadList(r, 41, func(r *codec.Reader) replayRecord {
		return replayRecord{chain.ReadHash(r), r.ReadString8(), r.ReadInt64()}
	})
	if err := s.validate(); err != nil {
		r.Fail("governance state: %v", err)
	}
	s.indexPaymentKeys()
	if s.Protocol.HasMemberSettings && r.GetError() == nil {
		readKeySettings(s, r)
		s.Quotas, s.Declarations = codec.ReadList(r, 10, chain.ReadQuotaSetting), codec.ReadList(r, 5, readDeclaration)
		s.Observers = codec.ReadList(r, 34, readObserver)
	}
	s.indexQuotas()
	return s
}

func putFirm(w *codec.Writer, firm chain.Firm) {
	firm.EncodeTo(w)
	codec.PutList(w, firm.PaymentKeys)
}

func readFirm(r *codec.Reader) chain.Firm {
	return chain.Firm{Validator: chain.ReadValidator(r), PaymentKeys: readKeys(r)}
}

func putIssuer(w *codec.Writer, issuer chain.Issuer) {
	w.PutString8(issuer.Name)
	putStrings(w, issuer.Currencies)
	codec.PutList(w, issuer.PaymentKeys)
}

func putStrings(w *codec.Writer, values []string) { codec.PutEach(w, values, w.PutString8) }

func readStrings(r *codec.Reader) []string { return codec.ReadList(r, 1, (*codec.Reader).ReadString8) }

func readKeys(r *codec.Reader) []chain.PublicKey {
	return codec.ReadList(r, len(chain.PublicKey{}), chain.ReadPublicKey)
}
