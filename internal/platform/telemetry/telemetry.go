// Package telemetry serves a daemon's Prometheus metrics, health and readiness.
// Values are read when they are scraped, so a pause or a disk request does no work for them.
package telemetry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
)

const (
	maxConnectionCount = 32
	maxScrapeCount     = 4
	maxHeaderBytes     = 8 << 10
	requestTimeout     = 10 * time.Second
)

// Endpoint is the telemetry of one daemon. Register and the setters do nothing on nil.
type Endpoint struct {
	registry                    *prometheus.Registry
	healthCheck, readinessCheck atomic.Pointer[func() error]
}

// NewEndpoint returns an endpoint that is not ready, with the metrics of the process.
func NewEndpoint() *Endpoint {
	e := &Endpoint{registry: prometheus.NewRegistry()}
	e.SetHealthCheck(func() error { return nil })
	e.SetReadinessCheck(func() error { return errors.New("the daemon is starting") })
	e.Register(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		CollectorFunc(func(gauges GaugeWriter) {
			gauges.Write("ready", "1 if /readyz succeeds.", ConvertBool(e.checkReadiness() == nil))
		}))
	return e
}

// Register adds metrics for the rest of the process.
func (e *Endpoint) Register(added ...prometheus.Collector) {
	if e != nil {
		e.registry.MustRegister(added...)
	}
}

// SetReadinessCheck replaces the function that tells why the daemon is not ready. It must not block.
func (e *Endpoint) SetReadinessCheck(check func() error) {
	if e != nil {
		e.readinessCheck.Store(&check)
	}
}

// SetHealthCheck replaces the function that tells why the daemon is stuck, and so not ready either. It must not block.
func (e *Endpoint) SetHealthCheck(check func() error) {
	if e != nil {
		e.healthCheck.Store(&check)
	}
}

func (e *Endpoint) checkHealth() error { return (*e.healthCheck.Load())() }

func (e *Endpoint) checkReadiness() error {
	return cmp.Or(e.checkHealth(), (*e.readinessCheck.Load())())
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

// Serve answers /metrics, /healthz and /readyz until ctx ends.
func (e *Endpoint) Serve(ctx context.Context, listener net.Listener) error {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(e.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}))
	routes.Handle("GET /healthz", newCheckHandler(e.checkHealth))
	routes.Handle("GET /readyz", newCheckHandler(e.checkReadiness))
	server := &http.Server{Handler: routes, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, MaxHeaderBytes: maxHeaderBytes}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxConnectionCount)); ctx.Err() == nil {
		return err
	}
	return nil
}
