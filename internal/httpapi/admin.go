package httpapi

import "github.com/epochlog/epochlog/internal/config"

// NodeAdmin is the part of a data node that the administration routes use.
type NodeAdmin any

// WitnessAdmin is the part of a witness that the administration routes use.
type WitnessAdmin any

func listNodeAdminRoutes(Node, *config.Process) []route { return nil }

func listWitnessAdminRoutes(Witness, *config.Process) []route { return nil }
