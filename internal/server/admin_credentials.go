package server

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxRevocationLead bounds how long a revocation from a machine with a wrong clock refuses certificates yet to be issued.
const maxRevocationLead = 5 * time.Minute

func (s *nodeServer) getDefinition() *model.Definition { return s.node.GetDefinition() }

func (s *metaServer) getDefinition() *model.Definition { return s.service.GetState().Definition }

func (m *monitor) serveCredentialReport(writer http.ResponseWriter, _ *http.Request) {
	policy := m.credential.GetPolicy()
	admin.WriteJSON(writer, http.StatusOK, admin.CredentialReport{
		Issuer: policy.GetIssuer(), Authorities: policy.ListAuthorities(), Expires: m.credential.GetExpiryTime(),
		Revocations: policy.ListRevocations(), Failure: m.credential.GetFailure(),
	})
}

func (m *monitor) serveRevocations(writer http.ResponseWriter, _ *http.Request) {
	admin.WriteJSON(writer, http.StatusOK, slices.DeleteFunc(m.credential.GetPolicy().ListRevocations(), credentials.IsPasswordRevocation))
}

func (m *monitor) serveRevoke(writer http.ResponseWriter, httpRequest *http.Request) {
	request, err := decodeAdminRequest(writer, httpRequest)
	if err != nil || request.Revocation.Subject == "" {
		admin.WriteJSON(writer, http.StatusBadRequest, api.Error{Message: "malformed request: expected a revocation with a subject"})
		return
	}
	if err = m.checkRevocation(request.Revocation); err == nil {
		revocation := wire.Revocation{
			Subject: request.Revocation.Subject, IssuedThrough: request.Revocation.IssuedThrough,
			Author: credentials.EncodeAuthor(httpRequest.TLS.VerifiedChains[0][0]), Signature: request.Revocation.Signature,
		}
		m.credential.ApplyOperatorRevocation(revocation)
		m.keeper.process.Logger.Info("revoked", "subject", request.Revocation.Subject, "operator", request.Operator)
		err = m.keeper.storeRevocations()
	}
	if err != nil {
		admin.WriteJSON(writer, http.StatusConflict, api.Error{Message: err.Error()})
		return
	}
	m.serveCredentialReport(writer, httpRequest)
}

// readDefinition returns nil during the replay.
func (m *monitor) readDefinition() (definition *model.Definition) {
	if m.replayed.Load() {
		m.loop.run(func() { definition = m.server.getDefinition() })
	}
	return definition
}

func (m *monitor) checkRevocation(revocation wire.Revocation) error {
	if m.credential.GetPolicy().HasRevocation(revocation) {
		return nil
	}
	switch lead := time.Until(time.Unix(0, revocation.IssuedThrough)); {
	case m.readDefinition() == nil:
		return errors.New("the process has not joined the cluster yet")
	case m.credential.Role == credentials.RoleNode && !m.credential.HasMetPeer():
		return errors.New("the node has reached no metadata member since its start, so it may have missed a revocation of this operator")
	case lead > maxRevocationLead:
		return fmt.Errorf("the revocation's time is %v ahead of the process's clock, limit is %v", lead.Round(time.Second), maxRevocationLead)
	}
	return nil
}
