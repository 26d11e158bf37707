package server

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/platform/metrics"
)

// roleAnyone needs no certificate.
const roleAnyone credentials.Role = "anyone"

// requiredRoles holds the least role of each endpoint. Any other path needs an operator.
var requiredRoles = map[string]credentials.Role{
	metrics.PathHealth:           roleAnyone,
	metrics.PathReadiness:        roleAnyone,
	metrics.PathMetrics:          credentials.RoleReader,
	admin.PathMember:             credentials.RoleReader,
	admin.PathCredentials:        credentials.RoleReader,
	admin.PathView:               credentials.RoleReader,
	admin.PathStatus:             credentials.RoleReader,
	admin.PathPartitions:         credentials.RoleReader,
	admin.PathDiagnose:           credentials.RoleReader,
	admin.PathHistory:            credentials.RoleReader,
	admin.PathEvents:             credentials.RoleReader,
	admin.PathTimings:            credentials.RoleReader,
	admin.PathCheckStop:          credentials.RoleReader,
	admin.PathEstimateRebuild:    credentials.RoleReader,
	admin.PathSettings:           credentials.RoleReader,
	admin.PathArchive:            credentials.RoleReader,
	admin.PathSyncArchive:        credentials.RoleOperator,
	admin.PathRestore:            credentials.RoleOperator,
	admin.PathSetRebuild:         credentials.RoleOperator,
	admin.PathRecover:            credentials.RoleOperator,
	admin.PathApprove:            credentials.RoleOperator,
	admin.PathCheckpoint:         credentials.RoleOperator,
	admin.PathScrub:              credentials.RoleOperator,
	admin.PathQuarantinePurge:    credentials.RoleOperator,
	admin.PathQuarantineList:     credentials.RoleOperator,
	admin.PathQuarantineExport:   credentials.RoleOperator,
	admin.PathPreviewMetaRebuild: credentials.RoleOperator,
	admin.PathRebuildMeta:        credentials.RoleOperator,
	admin.PathSetSettings:        credentials.RoleOperator,
	admin.PathBootstrap:          credentials.RoleOperator,
	admin.PathRecommission:       credentials.RoleOperator,
	admin.PathFinalizeUpgrade:    credentials.RoleOperator,
	admin.PathCancelDrain:        credentials.RoleOperator,
	admin.PathDrain:              credentials.RoleOperator,
	admin.PathDecommission:       credentials.RoleOperator,
}

// checkAccess returns the HTTP status and the reason with which to refuse request, or a nil error.
func (p *Process) checkAccess(request *http.Request) (int, error) {
	if id := request.Header.Get(admin.ClusterHeader); id != "" && id != p.Cluster.ID {
		return http.StatusMisdirectedRequest, fmt.Errorf("the request is for cluster %s, and %s belongs to cluster %s",
			admin.Text(id), p.Name, p.Cluster.ID)
	}
	if request.TLS != nil {
		if err := p.Credential.GetPolicy().CheckPeer(request.TLS.VerifiedChains); err != nil {
			return http.StatusUnauthorized, err
		}
	}
	required := cmp.Or(requiredRoles[request.URL.Path], credentials.RoleOperator)
	if required == roleAnyone && request.URL.Query().Has(metrics.QueryVerbose) {
		required = credentials.RoleReader
	}
	switch identity := credentials.GetPeerIdentity(request.TLS); {
	case p.Credential == nil || required == roleAnyone || identity.Role == required || identity.Role == credentials.RoleOperator:
		return http.StatusOK, nil
	case identity.Role == "":
		return http.StatusUnauthorized, fmt.Errorf("%s requires the role %s, and the request has no certificate",
			request.URL.Path, required)
	default:
		return http.StatusForbidden, fmt.Errorf("%s requires the role %s, and the credential identifies %s",
			request.URL.Path, required, identity)
	}
}
