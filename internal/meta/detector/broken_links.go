package detector

import "github.com/pinecrest-freight/salvor/internal/model"

// BrokenLinks is the set of links between live nodes that have been silent for long enough to be reported.
type BrokenLinks map[nodePair]bool

// HasLink reports whether the link between a and b is in the set.
func (l BrokenLinks) HasLink(a, b model.NodeID) bool { return l[newNodePair(a, b)] }

// FindBrokenLinks includes the links of impaired nodes, which keep the roles that no other node can take.
func (d *Detector) FindBrokenLinks() BrokenLinks {
	links := BrokenLinks{}
	for _, link := range d.listSilentLinks() {
		if link.silence >= d.getSilenceTimeout()+splitDelay {
			links[newNodePair(link.reporter, link.peer)] = true
		}
	}
	return links
}
