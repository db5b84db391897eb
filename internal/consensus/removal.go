package consensus

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const removalPollInterval = 20 * time.Millisecond

// WaitUntilRemoved returns once the controller called name, whose removal this node has applied, can be stopped.
//
// A voter needs the outgoing voters until it knows that the joint membership has ended, which
// may be long after this node knows. So a majority of the voters must have that on their disks.
// Every later majority includes one of them, which tells the others.
func (n *Node) WaitUntilRemoved(ctx context.Context, name string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	membership := n.membership.Load()
	voters := membership.GetVoters()
	confirmations := make(chan struct{}, len(voters))
	for _, voter := range voters {
		go func() {
			for !replica.ConfirmsRemoval(n.requestReport(voter.Name), name, membership.Index) {
				if wait.Sleep(ctx, removalPollInterval) != nil {
					return
				}
			}
			confirmations <- struct{}{}
		}()
	}
	for range schema.GetMajoritySize(len(voters)) {
		select {
		case <-confirmations:
		case <-ctx.Done():
			return fmt.Errorf("keep controller %q running: a majority of the remaining voters has not confirmed its removal: %w", name, ctx.Err())
		case <-n.ctx.Done():
			return ErrClosed
		}
	}
	return nil
}

// requestReport returns nil if the member called name does not answer as a member of this cluster.
func (n *Node) requestReport(name string) *schema.Report {
	if name == n.config.Name {
		return n.buildReport()
	}
	report, _ := n.transport.RequestMemberReport(name)
	return report
}
