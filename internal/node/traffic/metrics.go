package traffic

import "github.com/prometheus/client_golang/prometheus"

var (
	grantedBytesMetric = prometheus.NewDesc("epochlog_scheduler_granted_bytes_total",
		"Bytes granted to a class of traffic that yields to commits.", []string{"device", "class"}, nil)
	waitSecondsMetric = prometheus.NewDesc("epochlog_scheduler_wait_seconds_total",
		"Time for which a class of traffic has been held back. A rate near 1 means that the device is full.", []string{"device", "class"}, nil)
)

// CollectMetrics sends the usage of every class.
func (l Limiters) CollectMetrics(samples chan<- prometheus.Metric) {
	for device, limiter := range map[string]*Limiter{"network": l.Network, "disk": l.Disk} {
		for class := range ClassCount {
			usage := limiter.GetUsage(class)
			samples <- prometheus.MustNewConstMetric(grantedBytesMetric, prometheus.CounterValue, float64(usage.GrantedBytes), device, class.String())
			samples <- prometheus.MustNewConstMetric(waitSecondsMetric, prometheus.CounterValue, usage.WaitTime.Seconds(), device, class.String())
		}
	}
}
