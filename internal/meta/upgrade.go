package meta

import (
	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// SetMemberSoftware records the program that the named metadata member was last seen to run.
func (s *Service) SetMemberSoftware(name string, software model.Software) {
	s.memberSoftware[name] = software
}

// getCommonMemberVersion returns the highest version that every member with a known program supports.
func (s *Service) getCommonMemberVersion() model.ClusterVersion {
	version := model.MaxClusterVersion
	for _, software := range s.memberSoftware {
		version = min(version, software.Max)
	}
	return version
}

// FinalizeUpgrade raises the cluster version to the highest that any process supports. It refuses unless every member,
// and every node that is not decommissioned, last ran a program that supports that version.
func (l *Leader) FinalizeUpgrade(done func(api.Upgrade, error)) {
	result := api.Upgrade{PreviousVersion: l.cluster.Version}
	next, err := l.newUpgradedDefinition()
	if err != nil {
		done(result, err)
		return
	}
	result.ClusterVersion = next.Version
	l.waitUntilStored(l.proposeDefinition(next), func(err error) { done(result, err) })
}

// newUpgradedDefinition returns the definition that FinalizeUpgrade stores, or its refusal.
func (l *Leader) newUpgradedDefinition() (*model.Definition, error) {
	processes := l.listMembers()
	for node, name := range l.cluster.NodeNames {
		if stored := l.state.GetNode(model.NodeID(node)); stored.Address.Run != 0 && !stored.Decommissioned {
			processes = append(processes, api.MetaStatus{Name: name, Software: api.Software(stored.Software)})
		}
	}
	next := *l.definition.newest
	for _, process := range processes {
		next.Version = max(next.Version, process.Max)
	}
	var outdated []string
	for _, process := range processes {
		if process.Max < next.Version && next.Version > l.cluster.Version {
			outdated = append(outdated, process.Name)
		}
	}
	if len(outdated) > 0 {
		return nil, fmt.Errorf("the cluster stays at version %d: start a program that supports version %d on %s",
			l.cluster.Version, next.Version, strings.Join(outdated, ", "))
	}
	return &next, l.checkFirstEpoch(&next)
}
