package planted

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
)

// The defects of a controller.
const (
	// StaleList answers a List that cannot be made linearizable from what the controller last knew.
	StaleList Defect = "stale-list"
	// PrematureWait reports a version as reached without waiting for the switches.
	PrematureWait Defect = "premature-wait"
	// SlowRefusal takes 1.5 s to refuse a write.
	SlowRefusal Defect = "slow-refusal"
	// UnsyncedLog acknowledges entries that are only in the page cache.
	UnsyncedLog Defect = "unsynced-log"
	// SlowRestart keeps a restarted controller unavailable for 12 s.
	SlowRestart Defect = "slow-restart"
)

func (d Defect) isInController() bool {
	return slices.Contains([]Defect{AcknowledgeBeforeCommit, StaleList, PrematureWait, SlowRefusal, UnsyncedLog, SlowRestart}, d)
}

// ConfigureDisk plants UnsyncedLog, and ignores other defects.
func ConfigureDisk(defect Defect, disk *cluster.DiskOptions) {
	if defect == UnsyncedLog {
		disk.IgnoresSync = func(path string) bool {
			return filepath.Ext(path) == ".log" || slices.Contains([]string{logstore.MarkerFileName, logstore.MirrorFileName}, filepath.Base(path))
		}
	}
}

// configureRestarts plants SlowRestart in running, and ignores other defects.
func configureRestarts(defect Defect, running *cluster.Cluster) {
	if defect == SlowRestart {
		for _, controller := range running.Controllers {
			controller.Launcher = slowLauncher{controller.Launcher}
		}
	}
}

// wrapService plants StaleList, PrematureWait or SlowRefusal in the answers of
// service, and ignores other defects. The result is for one sequential caller.
func wrapService(defect Defect, service holdfastv1connect.IntentServiceClient) holdfastv1connect.IntentServiceClient {
	return &defectiveService{IntentServiceClient: service, defect: defect, pages: map[string]*connect.Response[holdfastv1.ListResponse]{}}
}

type defectiveService struct {
	holdfastv1connect.IntentServiceClient
	defect Defect
	// pages has the last answer to each page token.
	pages map[string]*connect.Response[holdfastv1.ListResponse]
}

func (s *defectiveService) List(ctx context.Context, request *connect.Request[holdfastv1.ListRequest]) (*connect.Response[holdfastv1.ListResponse], error) {
	page, err := s.IntentServiceClient.List(ctx, request)
	if s.defect != StaleList {
		return page, err
	}
	if err == nil {
		s.pages[request.Msg.PageToken] = page
	} else if earlier := s.pages[request.Msg.PageToken]; earlier != nil && workload.IsRefusal(err) {
		return earlier, nil
	}
	return page, err
}

func (s *defectiveService) WaitForVersion(ctx context.Context, request *connect.Request[holdfastv1.WaitForVersionRequest]) (*connect.Response[holdfastv1.WaitForVersionResponse], error) {
	if s.defect == PrematureWait {
		return connect.NewResponse(&holdfastv1.WaitForVersionResponse{Reached: true}), nil
	}
	return s.IntentServiceClient.WaitForVersion(ctx, request)
}

func (s *defectiveService) Apply(ctx context.Context, request *connect.Request[holdfastv1.ApplyRequest]) (*connect.Response[holdfastv1.ApplyResponse], error) {
	response, err := s.IntentServiceClient.Apply(ctx, request)
	if s.defect == SlowRefusal && workload.IsRefusal(err) {
		time.Sleep(1500 * time.Millisecond)
	}
	return response, err
}
