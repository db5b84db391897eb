package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
)

// Create a network and wait until every affected switch has it.
func Example() {
	config, err := client.LoadConfig("/etc/holdfast/client.yaml")
	if err != nil {
		log.Fatal(err)
	}
	cluster, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	ctx := context.Background()
	network := &holdfastv1.Network{Id: "net-1", Tenant: "acme", Cidrs: []string{"10.0.0.0/24"}}
	request := client.NewApplyRequest(&holdfastv1.Operation{Action: &holdfastv1.Operation_Put{
		Put: &holdfastv1.Resource{Kind: &holdfastv1.Resource_Network{Network: network}},
	}})
	version, err := cluster.Apply(ctx, request)
	switch {
	case errors.Is(err, client.ErrRefused):
		fmt.Println("not applied; the cluster is unavailable:", err)
		return
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("possibly applied; pass the same request to Apply again:", err)
		return
	case err != nil:
		fmt.Println("rejected:", err)
		return
	}

	response, err := cluster.Intent().WaitForVersion(ctx, connect.NewRequest(&holdfastv1.WaitForVersionRequest{Version: version}))
	if err != nil {
		fmt.Println("realization unknown:", err)
		return
	}
	fmt.Println("lagging hypervisors:", response.Msg.GetLaggingHypervisors())
}
