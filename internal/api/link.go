package api

import "slices"

// Link is the names of two processes, in order.
type Link [2]string

// NewLink returns the link between two processes.
func NewLink(first, second string) Link { return Link{min(first, second), max(first, second)} }

// String returns the link as reports show it.
func (l Link) String() string { return l[0] + "<->" + l[1] }

// AddFailedLinks adds to FailedLinks those of links that it lacks.
func (c *StopCheck) AddFailedLinks(links []Link) {
	for _, link := range links {
		if !slices.Contains(c.FailedLinks, link) {
			c.FailedLinks = append(c.FailedLinks, link)
		}
	}
}
