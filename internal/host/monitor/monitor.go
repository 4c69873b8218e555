// Package monitor serves a node's health, Prometheus metrics and Go profiles to its operator.
//
// It has no authentication, so give it a loopback or private address. No metric depends on a
// count or a record, but a hospital's running times and profiles are still its own business.
package monitor

import (
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Serve serves /health/, /metrics and /debug/pprof/ until stop is called. With no address it does nothing.
func Serve(address string, health *Health, log *slog.Logger) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("serving metrics (the setting monitor gives the address): %w", err)
	}
	log.Info("serving metrics", "url", "http://"+listener.Addr().String()+"/metrics")
	mux := http.NewServeMux()
	mux.HandleFunc("GET /health/live", health.serveLive)
	mux.HandleFunc("GET /health/ready", health.serveReady)
	mux.HandleFunc("GET /health/whole", health.serveWhole)
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second}
	go server.Serve(listener) // ends with stop
	return func() { server.Close() }, nil
}

// Steps times the steps of one kind of node's work.
type Steps struct{ seconds *prometheus.HistogramVec }

// NewSteps returns tallyboard_NODE_step_seconds, and registers it at the first call for a kind of node.
func NewSteps(node string) Steps {
	seconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: "tallyboard", Subsystem: node, Name: "step_seconds",
		Help:    "How long each step took, waiting included.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 17),
	}, []string{"step"})
	if first, ok := errors.AsType[prometheus.AlreadyRegisteredError](prometheus.Register(seconds)); ok {
		seconds = first.ExistingCollector.(*prometheus.HistogramVec)
	}
	return Steps{seconds}
}

// Time starts timing a step, which ends when the result is called.
func (s Steps) Time(step string) (end func()) {
	began := time.Now()
	return func() { s.seconds.WithLabelValues(step).Observe(time.Since(began).Seconds()) }
}

// Reached logs, at the debug level, that a node's work on the tally with this id has come to a milestone.
func Reached(log *slog.Logger, id []byte, milestone string) {
	log.Debug("reached", "milestone", milestone, "id", hex.EncodeToString(id[:min(len(id), 6)]))
}

// NewGauge registers tallyboard_NODE_NAME.
func NewGauge(node, name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Namespace: "tallyboard", Subsystem: node, Name: name, Help: help})
}
