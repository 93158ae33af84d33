package dashboard

import (
	"context"
	"math"
	"net/http"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const commitLatencyMetric = "epochlog_commit_duration_seconds"

// latencyTracker turns the primary's cumulative histogram into quantiles of the
// interval between two scrapes.
type latencyTracker struct {
	// term identifies the process that previous came from: a restarted primary
	// never resumes its term.
	term     ids.Term
	previous []*dto.Bucket
}

// measureQuantiles returns nil if it lacks two scrapes of the same primary, or
// if nothing was saved between them.
func (t *latencyTracker) measureQuantiles(ctx context.Context, client *http.Client, status *admin.Status) map[string]float64 {
	previous := *t
	*t = latencyTracker{term: status.Term}
	if primary := status.FindMember(status.Primary); primary != nil && primary.Reachable {
		t.previous = scrapeBuckets(ctx, client, primary.Address)
	}
	if previous.term != t.term {
		return nil
	}
	return computeQuantiles(previous.previous, t.previous)
}

// scrapeBuckets returns nil on any failure, which leaves a gap in the plot.
func scrapeBuckets(ctx context.Context, client *http.Client, address string) []*dto.Bucket {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := client.Do(request)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	series := families[commitLatencyMetric].GetMetric()
	if err != nil || len(series) != 1 {
		return nil
	}
	return series[0].GetHistogram().GetBucket()
}

// computeQuantiles interpolates inside a bucket, as Prometheus does. The last
// bucket has no upper bound.
func computeQuantiles(before, after []*dto.Bucket) map[string]float64 {
	if len(before) != len(after) || len(after) == 0 {
		return nil
	}
	counts, bounds := []float64{0}, []float64{0}
	for index, bucket := range after {
		counts = append(counts, float64(bucket.GetCumulativeCount())-float64(before[index].GetCumulativeCount()))
		bounds = append(bounds, bucket.GetUpperBound())
	}
	total := counts[len(counts)-1]
	if total <= 0 {
		return nil
	}
	quantiles := map[string]float64{}
	for name, fraction := range map[string]float64{"p50": 0.5, "p99": 0.99} {
		rank := fraction * total
		upper := slices.IndexFunc(counts, func(count float64) bool { return count >= rank })
		quantiles[name] = bounds[upper-1]
		if !math.IsInf(bounds[upper], 1) {
			quantiles[name] += (bounds[upper] - bounds[upper-1]) * (rank - counts[upper-1]) / (counts[upper] - counts[upper-1])
		}
	}
	return quantiles
}
