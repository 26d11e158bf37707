package observer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/consensus"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/resolver"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// electionDuration is how long running members may lack a leader before they count as unable to elect one.
	electionDuration = 1500 * time.Millisecond
	// probeRetryInterval is the pause after a refused connection.
	probeRetryInterval = 50 * time.Millisecond
)

// memberProbe holds the answers of the members to api.PathMember.
type memberProbe struct {
	cluster *config.Cluster
	// reports is indexed like cluster.Metas, and nil for a member that is down.
	reports []*api.MemberReport
	// removedVoters names the voters of the cluster file that cluster lacks.
	removedVoters []string
}

// probeMembers probes the newest members that any process knows.
func (o Observer) probeMembers(ctx context.Context) memberProbe {
	var search sync.WaitGroup
	search.Go(func() { o.Client.SearchMembers(ctx, silenceTimeout) })
	probe := o.probeListedMembers(ctx, o.Client.GetCluster())
	search.Wait()
	if newest := o.Client.GetCluster(); !slices.Equal(newest.Metas, probe.cluster.Metas) {
		return o.probeListedMembers(ctx, newest)
	}
	return probe
}

// probeListedMembers asks every member of cluster until it answers, for at most silenceTimeout after the lookup of its host.
func (o Observer) probeListedMembers(ctx context.Context, cluster *config.Cluster) memberProbe {
	probe := memberProbe{cluster, make([]*api.MemberReport, len(cluster.Metas)), o.Client.ListRemovedVoters()}
	var group sync.WaitGroup
	for index, member := range cluster.Metas {
		group.Go(func() {
			_, _ = resolver.System.ResolveAddress(ctx, member.AdminAddress) // The requests fail with the same error.
			ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
			defer cancel()
			for probe.reports[index] == nil {
				switch report, err := o.Client.GetMemberReport(ctx, member, silenceTimeout); {
				case err == nil:
					probe.reports[index] = report
				case sleep.ForDuration(ctx, probeRetryInterval) != nil:
					return
				}
			}
		})
	}
	group.Wait()
	return probe
}

// countReports counts voters only.
func (p memberProbe) countReports(matches func(*api.MemberReport) bool) (count int) {
	for index, report := range p.reports {
		if report != nil && !p.cluster.Metas[index].Standby && matches(report) {
			count++
		}
	}
	return count
}

func (p memberProbe) countRunning() int {
	return p.countReports(func(*api.MemberReport) bool { return true })
}

func isEmpty(report *api.MemberReport) bool { return report.Disk == string(consensus.DiskEmpty) }

func isUnwritable(report *api.MemberReport) bool {
	return report.Disk == string(consensus.DiskUnwritable)
}

// mayHaveLeader reports whether a member knows a leader, or an election may be about to end. A leader that needs
// an unwritable member for its quorum cannot commit its first entry, and so never answers.
func (p memberProbe) mayHaveLeader() bool {
	if count := p.countReports(isUnwritable); count > 0 && p.countRunning()-count < p.cluster.GetQuorumSize() {
		return false
	}
	knowsLeader := func(report *api.MemberReport) bool { return report.Leader != "" }
	isElecting := func(report *api.MemberReport) bool { return report.LeaderlessSeconds < electionDuration.Seconds() }
	return p.countReports(knowsLeader) > 0 || p.countRunning() >= p.cluster.GetQuorumSize() && p.countReports(isElecting) > 0
}

func (p memberProbe) listMembers() []api.MetaStatus {
	members := make([]api.MetaStatus, len(p.reports))
	for index, report := range p.reports {
		if members[index] = api.NewMetaStatus(p.cluster.Metas[index]); report != nil {
			members[index].Alive, members[index].Software = true, report.Software
		}
	}
	return members
}

// describeQuorum explains why the members have no leader.
func (p memberProbe) describeQuorum() api.MetadataQuorum {
	quorum := api.MetadataQuorum{WaitingFor: []string{}}
	var down, usable, unusable []string
	for index, member := range p.listMembers() {
		switch report := p.reports[index]; {
		case member.Role == api.MemberStandby:
		case report == nil:
			quorum.WaitingFor = append(quorum.WaitingFor, member.Name)
			down = append(down, fmt.Sprintf("%s (%s)", member.Name, member.FormatLocation()))
		case report.Disk == string(consensus.DiskCurrent) || report.Disk == string(consensus.DiskLoading):
			usable = append(usable, member.Name)
		default:
			unusable = append(unusable, member.Name+" is "+report.Disk)
		}
	}
	quorumSize := p.cluster.GetQuorumSize()
	switch missingCount := quorumSize - len(usable); {
	case missingCount <= 0:
		quorum.Advice = fmt.Sprintf("%s are running and elect no leader; check the network between them, and their logs",
			strings.Join(usable, ", "))
	case len(down) > missingCount:
		quorum.Advice = fmt.Sprintf("power on at least %d of %s", missingCount, strings.Join(down, ", "))
	case len(down) > 0:
		quorum.Advice = "power on " + strings.Join(down, " and ")
	case p.countReports(isUnwritable) >= missingCount:
		quorum.Advice = "free disk space on the members that cannot write, and check their logs"
	case len(p.removedVoters) > 0 && p.countReports(isEmpty) == p.countRunning():
		quorum.Advice = fmt.Sprintf("empty members elect a leader only once every voter of their cluster files runs on an empty data directory, and this "+
			"file still lists the removed %s. Check the mounts. If the disks are lost, delete that from the members' files, restart them, and run "+
			"`salvor meta rebuild`", strings.Join(p.removedVoters, ", "))
	default:
		quorum.Advice = fmt.Sprintf("every member is running, and fewer than %d have their current disk. Check their mounts. "+
			"If those disks are lost, start every member on an empty data directory, and run `salvor meta rebuild`", quorumSize)
	}
	if len(unusable) > 0 {
		quorum.Advice += fmt.Sprintf(" (the data directory of %s)", strings.Join(unusable, ", of "))
	}
	quorum.Advice = "no metadata quorum: " + quorum.Advice
	return quorum
}
