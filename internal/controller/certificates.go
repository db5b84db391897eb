package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/monitor"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// expiredCallerRetention is how long the expired certificate of an API client stays announced.
const expiredCallerRetention = 24 * time.Hour

// renewalCheckInterval is the least time between two identities that forgetRenewedCallers asks for.
const renewalCheckInterval = 250 * time.Millisecond

// getAgentExpiry returns the zero time unless the agent's certificate expires soon. An
// agent reports its current file, because its session can outlast a renewal by months.
func (c *controller) getAgentExpiry(info *session.Info) time.Time {
	if info.CertificateExpiry != 0 {
		return time.Unix(info.CertificateExpiry, 0)
	}
	if info.Release.FeatureVersion >= intent.FeatureVersion3 {
		return time.Time{}
	}
	if expiry, isKnown := c.config.Credentials.GetAgentExpiry(info.Hypervisor); isKnown && expiry.IsNear() {
		return expiry.GetAnnouncedEnd()
	}
	return time.Time{}
}

// listExpiringCertificates covers this controller, the agents that it masters, and its API clients.
func (c *controller) listExpiringCertificates(sessions []session.Info) (certificates []*peerapi.PresentedCertificate) {
	credentials, settings := c.config.Credentials, c.machine.GetSettings()
	add := func(identity pki.Identity, notAfter time.Time) {
		if !notAfter.IsZero() && !settings.IsRevoked(identity.String()) {
			certificates = append(certificates, &peerapi.PresentedCertificate{Identity: identity.String(), NotAfterUnixSeconds: notAfter.Unix()})
		}
	}
	if own := credentials.GetExpiry(); own.IsNear() {
		add(credentials.GetIdentity(), own.GetAnnouncedEnd())
	}
	for index := range sessions {
		if hypervisor := sessions[index].Hypervisor; !settings.IsInMaintenance(hypervisor) {
			add(pki.Identity{Role: pki.RoleAgent, Name: hypervisor}, c.getAgentExpiry(&sessions[index]))
		}
	}
	for identity, expiry := range credentials.ScanCallerExpiries {
		if expiry.IsNear() && time.Since(expiry.NotAfter) < expiredCallerRetention {
			add(identity, expiry.GetAnnouncedEnd())
		}
	}
	return certificates
}

// forgetRenewedCallers ends the warning about each API client that has since presented a new certificate to another member.
func (c *controller) forgetRenewedCallers(ctx context.Context) {
	if !c.callers.renewalCheck.TryLock() {
		return
	}
	defer c.callers.renewalCheck.Unlock()
	for identity, expiry := range c.config.Credentials.ScanCallerExpiries {
		if !expiry.IsNear() || time.Since(expiry.NotAfter) >= expiredCallerRetention || wait.Sleep(ctx, renewalCheckInterval) != nil {
			continue
		}
		handshakeAge := time.Since(expiry.HandshakeTime)
		callContext, cancel := context.WithTimeout(ctx, peers.ReportTimeout)
		if slices.Contains(peers.CallMembers(c.node.GetStatus().Members, func(member consensus.Member) bool {
			answer, err := c.peers.GetClient(member).FindCaller(callContext, connect.NewRequest(&peerapi.FindCallerRequest{Identity: identity.String()}))
			return err == nil && answer.Msg.RenewalAgeMs != nil && *answer.Msg.RenewalAgeMs <= handshakeAge.Milliseconds()
		}), true) {
			c.config.Credentials.ForgetCallerExpiry(identity, expiry)
		}
		cancel()
	}
}

// sortCertificates returns each identity once, earliest first.
func sortCertificates(certificates []*peerapi.PresentedCertificate) []*peerapi.PresentedCertificate {
	slices.SortFunc(certificates, func(a, b *peerapi.PresentedCertificate) int {
		return cmp.Or(cmp.Compare(a.NotAfterUnixSeconds, b.NotAfterUnixSeconds), cmp.Compare(a.Identity, b.Identity))
	})
	isListed := map[string]bool{}
	return slices.DeleteFunc(certificates, func(certificate *peerapi.PresentedCertificate) bool {
		wasListed := isListed[certificate.Identity]
		isListed[certificate.Identity] = true
		return wasListed
	})
}

func addExpiringCertificates(status *holdfastv1.GetStatusResponse, reports []peers.MemberReport, maxListedCount int) {
	var certificates []*peerapi.PresentedCertificate
	for _, result := range reports {
		certificates = append(certificates, result.Report.GetExpiringCertificates()...)
	}
	certificates = sortCertificates(certificates)
	if len(certificates) == 0 {
		return
	}
	status.ExpiringCertificateCount = uint32(len(certificates))
	for _, certificate := range certificates[:min(len(certificates), maxListedCount)] {
		status.ExpiringCertificates = append(status.ExpiringCertificates,
			&holdfastv1.CertificateExpiry{Identity: certificate.Identity, NotAfter: &timestamppb.Timestamp{Seconds: certificate.NotAfterUnixSeconds}})
	}
	first := status.ExpiringCertificates[0]
	status.Warnings = append(status.Warnings, fmt.Sprintf("Certificates to renew: %d. That of %s %s.", len(certificates), first.Identity, describeExpiry(first.NotAfter.AsTime())))
}

func describeExpiry(notAfter time.Time) string {
	if time.Now().After(notAfter) {
		return "expired at " + notAfter.UTC().Format(time.RFC3339)
	}
	return "expires at " + notAfter.UTC().Format(time.RFC3339)
}

func (c *controller) collectCertificateMetrics(scrape monitor.Scrape, sessions []session.Info) {
	scrape.AddGauge("certificate_expiry_timestamp_seconds", "When this controller's certificate or its CA expires.", float64(c.config.Credentials.GetExpiry().NotAfter.Unix()))
	scrape.AddGauge("expiring_certificates", "Certificates of this controller, its agents and its API clients that should be renewed.", float64(len(c.listExpiringCertificates(sessions))))
}
