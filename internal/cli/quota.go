package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newQuotaCommand() *cobra.Command {
	return newParentCommand("quota", "Show and change tenants' quotas and transactions' budgets",
		newQuotaListCommand(), newQuotaSetCommand(), newQuotaResetCommand())
}

// addTenantFlag returns a function that returns the flag's value, or nil if it is not given.
func addTenantFlag(command *cobra.Command, usage string) (getTenant func() *string) {
	tenant := command.Flags().String("tenant", "", usage)
	return func() *string {
		if !command.Flags().Changed("tenant") {
			return nil
		}
		return tenant
	}
}

func newQuotaListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List quotas with their usage",
		Long: `List the cluster's defaults and budgets, and the quotas and usage of each tenant
that has a quota of its own or is among the ten largest users of one.`,
		Args: cobra.NoArgs,
	}
	getTenant := addTenantFlag(command, "list only the quotas of this `tenant`")
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, _ []string) error {
		response, err := callAPI(o, o.client.Quotas().ListQuotas, &holdfastv1.ListQuotasRequest{Tenant: getTenant()})
		if err != nil {
			return err
		}
		return o.printResult(response, func(output io.Writer) {
			quotas := newTable(output, "TENANT", "NAME", "USAGE", "LIMIT", "EXPLICIT")
			for _, quota := range response.Quotas {
				usage := "-"
				if quota.Usage != nil {
					usage = strconv.FormatUint(*quota.Usage, 10)
				}
				quotas.addRow(cmp.Or(quota.Tenant, "-"), quota.Name, usage, quota.Limit, quota.Explicit)
			}
			quotas.Flush()
		})
	})
}

const quotaTenantUsage = "change the quota of this `tenant` instead of the cluster's default"

func newQuotaSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME LIMIT",
		Short: "Set a quota or a budget",
		Long: `Set a quota or a budget; "holdfast quota list" shows the names. A tenant that is
above its new quota keeps its resources, and can change or delete them but not grow.`,
		Example: "  holdfast quota set entries 2000000 --tenant acme",
		Args:    cobra.ExactArgs(2),
	}
	getTenant := addTenantFlag(command, quotaTenantUsage)
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) error {
		limit, err := strconv.ParseUint(arguments[1], 10, 64)
		if err != nil {
			return newExitError(exitInvalid, "invalid LIMIT %q: expected a non-negative integer", arguments[1])
		}
		request := &holdfastv1.SetQuotaRequest{Tenant: getTenant(), Name: arguments[0], Action: &holdfastv1.SetQuotaRequest_Limit{Limit: limit}}
		return o.setQuota(request, strconv.FormatUint(limit, 10))
	})
}

func newQuotaResetCommand() *cobra.Command {
	command := &cobra.Command{Use: "reset NAME", Short: "Return a quota or a budget to its default", Args: cobra.ExactArgs(1)}
	getTenant := addTenantFlag(command, quotaTenantUsage)
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) error {
		request := &holdfastv1.SetQuotaRequest{Tenant: getTenant(), Name: arguments[0], Action: &holdfastv1.SetQuotaRequest_Inherit{Inherit: true}}
		return o.setQuota(request, "the default")
	})
}

func (o *operator) setQuota(request *holdfastv1.SetQuotaRequest, limitText string) error {
	response, err := callAPI(o, o.client.Quotas().SetQuota, request)
	if err != nil {
		return err
	}
	subject := "the cluster"
	if request.Tenant != nil {
		subject = fmt.Sprintf("tenant %q", *request.Tenant)
	}
	return o.printSummary(response, "the limit of %s for %s is %s", request.Name, subject, limitText)
}
