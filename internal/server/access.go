package server

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/platform/metrics"
)

const (
	// roleAnyone needs no certificate.
	roleAnyone credentials.Role = "anyone"
	// roleAuthenticated needs a certificate with any role.
	roleAuthenticated credentials.Role = "authenticated"
)

// requiredRoles holds the least role of each endpoint. Any other path needs an operator.
var requiredRoles = map[string]credentials.Role{
	metrics.PathHealth:         roleAnyone,
	metrics.PathReadiness:      roleAnyone,
	metrics.PathMetrics:        credentials.RoleReader,
	api.PathMemberList:         roleAuthenticated,
	api.PathRevocations:        roleAuthenticated,
	api.PathReauthenticate:     roleAuthenticated,
	api.PathAddMember:          credentials.RoleOperator,
	api.PathRemoveMember:       credentials.RoleOperator,
	api.PathMember:             credentials.RoleReader,
	admin.PathCredentials:      credentials.RoleReader,
	api.PathView:               credentials.RoleReader,
	api.PathStatus:             credentials.RoleReader,
	api.PathPartitions:         credentials.RoleReader,
	api.PathDiagnose:           credentials.RoleReader,
	api.PathHistory:            credentials.RoleReader,
	api.PathEvents:             credentials.RoleReader,
	api.PathLineage:            credentials.RoleReader,
	api.PathTop:                credentials.RoleReader,
	api.PathTimings:            credentials.RoleReader,
	api.PathCheckStop:          credentials.RoleReader,
	api.PathEstimateRebuild:    credentials.RoleReader,
	api.PathSettings:           credentials.RoleReader,
	api.PathArchive:            credentials.RoleReader,
	api.PathSyncArchive:        credentials.RoleOperator,
	api.PathRestore:            credentials.RoleOperator,
	api.PathSetRebuild:         credentials.RoleOperator,
	api.PathRecover:            credentials.RoleOperator,
	api.PathApprove:            credentials.RoleOperator,
	api.PathCheckpoint:         credentials.RoleOperator,
	api.PathScrub:              credentials.RoleOperator,
	api.PathQuarantinePurge:    credentials.RoleOperator,
	api.PathQuarantineList:     credentials.RoleOperator,
	api.PathQuarantineExport:   credentials.RoleOperator,
	api.PathPreviewMetaRebuild: credentials.RoleOperator,
	api.PathRebuildMeta:        credentials.RoleOperator,
	api.PathSetSettings:        credentials.RoleOperator,
	api.PathBootstrap:          credentials.RoleOperator,
	api.PathRecommission:       credentials.RoleOperator,
	api.PathConfirmClock:       credentials.RoleOperator,
	api.PathFinalizeUpgrade:    credentials.RoleOperator,
	api.PathCancelDrain:        credentials.RoleOperator,
	api.PathDrain:              credentials.RoleOperator,
	api.PathDecommission:       credentials.RoleOperator,
}

// checkAccess returns the HTTP status and the reason with which to refuse request, or a nil error.
func (p *Process) checkAccess(request *http.Request) (int, error) {
	if id := request.Header.Get(api.ClusterHeader); id != "" && id != p.Cluster.ID {
		return http.StatusMisdirectedRequest, fmt.Errorf("the request is for cluster %s, and %s belongs to cluster %s",
			api.Text(id), p.Name, p.Cluster.ID)
	}
	if request.TLS != nil {
		chains := request.TLS.VerifiedChains
		if err := cmp.Or(p.Credential.GetPolicy().CheckPeer(chains), credentials.CheckExpiry(chains, time.Now())); err != nil {
			return http.StatusUnauthorized, err
		}
	}
	required := cmp.Or(requiredRoles[request.URL.Path], credentials.RoleOperator)
	if required == roleAnyone && request.URL.Query().Has(metrics.QueryVerbose) {
		required = credentials.RoleReader
	}
	switch identity := credentials.GetPeerIdentity(request.TLS); {
	case p.Credential == nil || required == roleAnyone || identity.Role == required || identity.Role == credentials.RoleOperator,
		required == roleAuthenticated && identity.Role != "":
		return http.StatusOK, nil
	case identity.Role == "":
		return http.StatusUnauthorized, fmt.Errorf("%s requires the role %s, and the request has no certificate",
			request.URL.Path, required)
	default:
		return http.StatusForbidden, fmt.Errorf("%s requires the role %s, and the credential identifies %s",
			request.URL.Path, required, identity)
	}
}
