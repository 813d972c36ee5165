package telemetry

import "github.com/prometheus/client_golang/prometheus"

// Namespace is the first word of every metric name.
const Namespace = "drainless"

// NewCounter returns a counter that calls getTotal at each scrape.
func NewCounter[T uint64 | float64](name, help string, getTotal func() T) prometheus.Collector {
	options := prometheus.CounterOpts{Namespace: Namespace, Name: name, Help: help}
	return prometheus.NewCounterFunc(options, func() float64 { return float64(getTotal()) })
}

// GaugeWriter receives the gauges of one scrape.
type GaugeWriter chan<- prometheus.Metric

// Write reports one value. labels alternates between names and values.
func (w GaugeWriter) Write(name, help string, value float64, labels ...string) {
	labelValues := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		labelValues[labels[index]] = labels[index+1]
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(Namespace+"_"+name, help, nil, labelValues), prometheus.GaugeValue, value)
}

// CollectorFunc reports metrics that come from one reading, or that are not always present.
type CollectorFunc func(GaugeWriter)

// Describe implements prometheus.Collector. It describes nothing, so the set of metrics may vary.
func (CollectorFunc) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (collect CollectorFunc) Collect(metrics chan<- prometheus.Metric) { collect(metrics) }

// ConvertBool returns 1 for true and 0 for false.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
