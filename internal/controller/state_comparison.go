package controller

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/controller/statecheck"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file connects the statecheck.Checker to the other members, the agents and the disk.

const (
	// minComparisonInterval separates the comparisons that a difference causes.
	minComparisonInterval = 25 * time.Millisecond
	// The record is written every recordInterval, and synced every recordSyncInterval, while it changes.
	recordInterval, recordSyncInterval = 100 * time.Millisecond, time.Second
	// finalRecordTimeout bounds the wait for a stalled disk at a stop.
	finalRecordTimeout = time.Second
)

// stateComparison is the controller's part of the comparison of states.
type stateComparison struct {
	// reports is the result of the last gatherReportsWithStates.
	reports atomic.Pointer[[]peers.MemberReport]
	// keptFiles has the paths of the files that keepState has written, until an operator removes them.
	keptFiles atomic.Pointer[[]string]
}

// readStateRecord precedes the first restore of the state machine.
func (c *controller) readStateRecord() {
	c.listKeptFiles()
	clusterID := c.node.GetClusterID()
	if clusterID == "" {
		return
	}
	record, err := statecheck.ReadRecord(c.config.FileSystem, c.config.DataDirectory, clusterID)
	if err != nil {
		c.logger.Error("cannot read the digest of the state before the restart", "error", err)
	}
	c.machine.Checker.ExpectStoredState(record)
}

// startRecording stores the checker's record until stop is called.
func (c *controller) startRecording() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		var written, synced statecheck.Record
		var lastErr error
		for syncAt, isRunning := time.Now(), true; isRunning; {
			isRunning = wait.Sleep(ctx, recordInterval) == nil
			isSyncDue := !isRunning || !time.Now().Before(syncAt)
			if isSyncDue {
				syncAt = time.Now().Add(recordSyncInterval)
				c.listKeptFiles()
			}
			record, isValid := c.machine.Checker.GetRecord()
			if !isValid || record == written && (record == synced || !isSyncDue) {
				continue
			}
			err := statecheck.WriteRecord(c.config.FileSystem, c.config.DataDirectory, c.node.GetClusterID(), record, isSyncDue)
			if err != nil && lastErr == nil {
				c.logger.Error("cannot store the digest of the state", "error", err)
			}
			if written, lastErr = record, err; isSyncDue && err == nil {
				synced = record
			}
		}
	}()
	return func() {
		cancel()
		wait.IsClosedWithin(done, finalRecordTimeout)
	}
}

// syncStateRecord replaces a record that no longer applies, so that a crash does not make it stop the controller again.
func (c *controller) syncStateRecord() error {
	record, isValid := c.machine.Checker.GetRecord()
	if !isValid {
		return nil
	}
	return statecheck.WriteRecord(c.config.FileSystem, c.config.DataDirectory, c.node.GetClusterID(), record, true)
}

func (c *controller) listKeptFiles() {
	names, _ := c.config.FileSystem.List(c.config.DataDirectory) // The log reports a directory that cannot be read.
	var paths []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, keptFilePrefix) && strings.HasSuffix(name, keptFileSuffix) {
			paths = append(paths, strings.ToValidUTF8(filepath.Join(c.config.DataDirectory, name), "\uFFFD"))
		}
	}
	c.states.keptFiles.Store(&paths)
}

// answerStateQuery returns nil if query is, or if the log may be a fork.
func (c *controller) answerStateQuery(query *peerapi.StateQuery) *peerapi.StateReport {
	if query == nil || c.node.GetStatus().State == consensus.StateUnproven {
		return nil
	}
	return c.machine.Checker.AnswerQuery(query)
}

// compareStates takes the answers of all members to requests with a Checker.NewQuery.
func (c *controller) compareStates(reports []peers.MemberReport) {
	c.states.reports.Store(&reports)
	var others []statecheck.MemberState
	isVoter, isProven := false, false
	for _, result := range reports {
		if result.Member.Name == c.config.Name {
			isVoter, isProven = result.Member.Voter, result.Report.GetState() != nil
			continue
		}
		_, isOtherCluster := errors.AsType[*peers.OtherClusterError](result.Err)
		others = append(others, statecheck.MemberState{
			Name: result.Member.Name, IsVoter: result.Member.Voter, Report: result.Report.GetState(), IsAnswered: result.Err == nil || isOtherCluster,
		})
	}
	if isProven {
		c.machine.Checker.Compare(others, isVoter)
	}
}

// runComparisons adds comparisons to those of sampleCluster while a difference is being decided, and acts on each new result of CheckState.
func (c *controller) runComparisons(ctx context.Context) {
	checker := c.machine.Checker
	var previous error
	applyResult := func() {
		switch cause := checker.CheckState(); {
		case errors.Is(cause, previous):
		case cause != nil:
			c.sockets.agent.SetSuspended(true)
			c.logger.Error("the controller serves neither clients nor agents", "cause", cause)
			previous = cause
		default:
			c.sockets.agent.SetSuspended(false)
			c.logger.Warn("the controller serves again, because the difference of states has ended or was decided in its favor")
			previous = nil
		}
	}
	for wait.SleepUntilSignal(ctx, time.Hour, checker.Changed) {
		applyResult()
		c.gatherReportsWithStates(ctx, false, peers.SuspectReportTimeout)
		applyResult()
		_ = wait.Sleep(ctx, minComparisonInterval) // The loop ends with ctx.
	}
}

// resignToServingVoter hands over the leadership of a controller that has stopped serving, because it sends no checkpoints.
func (c *controller) resignToServingVoter(ctx context.Context) {
	reports := c.states.reports.Load()
	if leader, _ := c.node.GetLeader(); leader.Name != c.config.Name || reports == nil {
		return
	}
	if position := slices.IndexFunc(*reports, func(result peers.MemberReport) bool {
		return result.Member.Voter && result.Member.Name != c.config.Name && result.Report.GetStatus().GetReady()
	}); position >= 0 {
		c.transferLeadership(ctx, (*reports)[position].Member.Name)
	}
}

func listKeptStateWarnings(reports []peers.MemberReport) (warnings []string) {
	for _, result := range reports {
		if paths := result.Report.GetDifferingStateFiles(); len(paths) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s has had a state that differed, and keeps it in %s. Move that away once the difference is resolved.", result.Member.Name, strings.Join(paths, ", ")))
		}
	}
	return warnings
}
