package transport

import (
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// selectVersions returns the cluster versions that this process accepts of a peer on service, or zero for a client's service.
// getConfiguration and its result may be nil.
//
// A build that lacks the active version may still use the control service, by which it learns that it must exit.
func selectVersions(service wire.Service, getConfiguration func() *topology.View) version.Range {
	if service.GetProtocolVersion() != wire.ProtocolVersion {
		return version.Range{}
	}
	versions := version.GetSupported()
	if service == wire.ServiceControl || getConfiguration == nil {
		return versions
	}
	if configuration := getConfiguration(); configuration != nil {
		versions.Oldest = max(versions.Oldest, configuration.GetActiveVersion())
	}
	return versions
}

// acceptsVersions takes a Hello that names no versions for one of version.First.
func acceptsVersions(own version.Range, hello *wire.Hello) bool {
	return own == version.Range{} || own.Overlaps(hello.GetVersions())
}
