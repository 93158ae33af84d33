package topology

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// truncateInheritance is for an override, after which the log from end on is the cluster's own. It replaces the immutable slices.
func (a *Archive) truncateInheritance(end ids.Point) {
	cut := func(inheritedEnd *ids.Point) {
		if inheritedEnd.Position > end.Position {
			*inheritedEnd = end
		}
	}
	a.Ancestors, a.FormerAncestors, a.InheritedAges = slices.Clone(a.Ancestors), slices.Clone(a.FormerAncestors), slices.Clone(a.InheritedAges)
	for _, ancestors := range [][]Ancestor{a.Ancestors, a.FormerAncestors} {
		for index := range ancestors {
			cut(&ancestors[index].End)
		}
	}
	for index := range a.InheritedAges {
		cut(&a.InheritedAges[index].End)
	}
}
