package topology

import (
	"encoding/json"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// View is one log's record together with the cluster's. It is immutable once built. The witnesses and
// the nodes store and exchange the two records apart, and join them only in memory.
//
// The View of ids.DefaultLog is what the API calls the configuration, and has that JSON form.
type View struct {
	Cluster
	Configuration
}

// NewView joins two records. It returns nil if either is nil.
func NewView(cluster *Cluster, configuration *Configuration) *View {
	if cluster == nil || configuration == nil {
		return nil
	}
	return &View{*cluster, *configuration}
}

// ExtractMembership returns the part of c by which a client finds and trusts the members, and nothing about the log's content.
func (c *Configuration) ExtractMembership() Configuration {
	return Configuration{
		Cluster: c.Cluster, Log: c.Log, Name: c.Name, Epoch: c.Epoch, CreatedAt: c.CreatedAt, Term: c.Term,
		CommitSet: c.CommitSet, Members: c.Members, Tombstones: c.Tombstones, Policy: NewPolicy(HistoryWindow{UntilTrim: true}),
		ForcedTerm: c.ForcedTerm, ContinuedTerm: c.ContinuedTerm, EarlierForcedTerms: c.EarlierForcedTerms,
		SkippedEpochCount: c.SkippedEpochCount, EpochClockOffset: c.EpochClockOffset, IsAdoption: c.IsAdoption,
	}
}

// viewDocument is the configuration of the API, and the one that releases with a single record stored.
// For ids.DefaultLog, it omits the fields of Cluster that follow from that log's record.
type viewDocument struct {
	Configuration
	Cluster
	Policy struct {
		Policy
		FailureTimeout time.Duration `json:"failure_timeout_ns"`
	} `json:"policy"`
}

// MarshalJSON implements json.Marshaler.
func (c View) MarshalJSON() ([]byte, error) {
	document := viewDocument{Configuration: c.Configuration, Cluster: c.Cluster}
	document.Policy.Policy, document.Policy.FailureTimeout = c.Policy, c.FailureTimeout
	document.ClusterID, document.FailureTimeout = "", 0
	if c.Log == ids.DefaultLog {
		document.ClusterEpoch, document.Nodes = 0, nil
	}
	return json.Marshal(document)
}

// UnmarshalJSON implements json.Unmarshaler. For ids.DefaultLog, the cluster's epoch becomes the log's: the latest that it can have been.
func (c *View) UnmarshalJSON(data []byte) error {
	var document viewDocument
	if err := json.Unmarshal(data, &document); err != nil {
		return err
	}
	*c = View{document.Cluster, document.Configuration}
	c.Policy, c.FailureTimeout = document.Policy.Policy, document.Policy.FailureTimeout
	c.ClusterID = c.Configuration.Cluster
	if c.Log == ids.DefaultLog {
		c.ClusterEpoch = ids.ClusterEpoch(c.Epoch)
		c.updateNodes()
	}
	return nil
}

// updateNodes requires the record of ids.DefaultLog.
func (c *View) updateNodes() {
	c.Nodes = nil
	for _, member := range c.Members {
		c.Nodes = append(c.Nodes, Node{
			ID: member.ID, Name: member.Name, Site: member.Site, Address: member.Address,
			SyncEligible: member.SyncEligible, IsLeaving: member.Retiring, MayLoseHistory: member.MayLoseHistory,
		})
	}
}

func (c *View) clone() *View { return NewView(c.Cluster.clone(), c.Configuration.clone()) }
