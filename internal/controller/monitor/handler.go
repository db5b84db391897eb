package monitor

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/encoding/protojson"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// statusCacheDuration bounds the cost of the status page, however many browsers show it.
const statusCacheDuration = 500 * time.Millisecond

//go:embed page
var embeddedFiles embed.FS

// Config connects the endpoint to a controller.
type Config struct {
	// Name is that of the controller. The status may come from another.
	Name    string
	Metrics *Metrics
	History *History
	// CheckHealth fails if a restart would help. CheckReady fails if requests should go elsewhere.
	CheckHealth, CheckReady func() error
	GetStatus               func(context.Context) *holdfastv1.GetStatusResponse
}

// NewHandler returns the handler of the metrics listener.
func NewHandler(config Config) http.Handler {
	pageFiles, _ := fs.Sub(embeddedFiles, "page") // The directory name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(pageFiles))
	mux.Handle("GET /status.json", &statusHandler{config: config})
	mux.Handle("GET /metrics", limitRequests(promhttp.HandlerFor(config.Metrics.registry, promhttp.HandlerOpts{}), 8, 100))
	mux.Handle("GET /healthz", newCheckHandler(config.CheckHealth))
	mux.Handle("GET /readyz", newCheckHandler(config.CheckReady))
	mux.Handle("GET "+phasetrace.Path, limitRequests(http.HandlerFunc(phasetrace.ServeHTTP), 2, 100))
	// A profile can stop the world, or force a collection.
	mux.Handle("GET /debug/pprof/", limitRequests(http.HandlerFunc(pprof.Index), 2, 2))
	mux.Handle("GET /debug/pprof/profile", limitRequests(http.HandlerFunc(pprof.Profile), 2, 2))
	mux.Handle("GET /debug/pprof/trace", limitRequests(http.HandlerFunc(pprof.Trace), 2, 2))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(response, request)
	})
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}

// statusHandler serves the data of the status page.
type statusHandler struct {
	config Config

	mutex    sync.Mutex
	document []byte
	expiry   time.Time
}

func (h *statusHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	document, err := h.getDocument(context.WithoutCancel(request.Context()))
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	_, _ = response.Write(document) // It fails only if the client is gone.
}

func (h *statusHandler) getDocument(ctx context.Context) ([]byte, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Now().Before(h.expiry) {
		return h.document, nil
	}
	cluster, states := h.config.GetStatus(ctx), []string{}
	for _, controller := range cluster.Controllers {
		states = append(states, controller.DescribeState())
	}
	status, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(cluster)
	if err != nil {
		return nil, err
	}
	samples, events := h.config.History.copySeries()
	historyStart, historyEnd := h.config.History.getCoverage()
	h.document, err = json.Marshal(map[string]any{
		"time_ms": time.Now().UnixMilli(), "status": json.RawMessage(status), "samples": samples, "events": events,
		"controller_states": states, "history_start_ms": historyStart, "history_end_ms": historyEnd, "served_by": cmp.Or(h.config.Name, cluster.ReportedBy),
	})
	if err == nil {
		h.expiry = time.Now().Add(statusCacheDuration)
	}
	return h.document, err
}
