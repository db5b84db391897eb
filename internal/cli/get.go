package cli

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
	"github.com/nalora-cloud/holdfast/internal/presence"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get (KIND [ID...] | all)",
		Short: "Print resources",
		Long: `Print resources. KIND is one of ` + strings.Join(intentfile.Kinds, ", ") + `.
apply and import read the YAML and JSON output. JSON output is one object for
a single ID and an array otherwise.

--watch prints the resources, with the action "list", and then each change until
it is interrupted: version, action, kind, ID and the new form. Its JSON output
has one transaction per line. If the listing took so long that the controller no
longer has each later transaction, the first ones are coalesced.

--status prints whether ports forward, and why not, instead of their intent. Its
JSON output has one port per line.`,
		Example:           "  holdfast get ports --hypervisor hv-7\n  holdfast get port web-1 -o yaml\n  holdfast get all --tenant acme -o yaml\n  holdfast get ports --network web --watch\n  holdfast get ports --hypervisor hv-7 --status --watch",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeKind,
	}
	var filter holdfastv1.ListRequest
	flags := command.Flags()
	flags.StringVar(&filter.Tenant, "tenant", "", "list only resources of this tenant; with all, also the floating IPs of its ports")
	flags.StringVar(&filter.Network, "network", "", "list only resources in this network")
	flags.StringVar(&filter.Hypervisor, "hypervisor", "", "list only ports that are bound to this hypervisor or migrate to it")
	flags.StringVar(&filter.SecurityGroup, "security-group", "", "list only ports or rules of this security group")
	labels := flags.StringArray("label", nil, "list only resources with this `KEY=VALUE`; may be repeated")
	flags.StringVar(&filter.PageToken, "page-token", "", "continue a listing that --limit ended")
	limit := flags.Uint32("limit", 0, "list at most this many resources, and print the next --page-token to standard error (default: all)")
	isStatus := flags.Bool("status", false, "print the status of ports instead")
	isWatch := flags.BoolP("watch", "w", false, "also print each later change, until interrupted")
	fromVersion := flags.Uint64("from-version", 0, "with --watch: list nothing, and start with the changes after this `version`")
	return defineOperatorCommand(command, operatorOptions{extraFormats: []string{formatYAML}}, func(o *operator, arguments []string) error {
		if flags.Changed("limit") && *limit == 0 {
			return newExitError(exitInvalid, "--limit is 0: give it a positive value, or omit it to list all")
		}
		var err error
		filter.Labels, err = parseLabelFlags(*labels)
		if err != nil {
			return err
		}
		// A token contains an ID, so it is printed with percent-encoding.
		if filter.PageToken, err = url.PathUnescape(filter.PageToken); err != nil {
			return newExitError(exitInvalid, "--page-token: %w", err)
		}
		kinds, ids := intentfile.Kinds, arguments[1:]
		if arguments[0] != "all" {
			kind, err := parseKind(arguments[0])
			if err != nil {
				return err
			}
			kinds, filter.Kind = []string{kind}, kind
		} else if len(ids) > 0 || *limit > 0 || filter.PageToken != "" {
			return newExitError(exitInvalid, "IDs, --limit and --page-token need one KIND, not all")
		}
		if !flags.Changed("from-version") {
			fromVersion = nil
		}
		switch {
		case len(ids) > 0 && (!proto.Equal(&filter, &holdfastv1.ListRequest{Kind: filter.Kind}) || *limit > 0):
			return newExitError(exitInvalid, "filters, --limit and --page-token cannot be combined with IDs")
		case fromVersion != nil && !*isWatch:
			return newExitError(exitInvalid, "--from-version needs --watch")
		case *isStatus && (filter.Kind != "port" || fromVersion != nil):
			return newExitError(exitInvalid, "--status needs the KIND port, and no --from-version")
		case (*isWatch || *isStatus) && (len(ids) > 1 || *limit > 0 || filter.PageToken != "" || o.format == formatYAML):
			return newExitError(exitInvalid, "--watch and --status cannot be combined with several IDs, --limit, --page-token or --output yaml")
		}
		filter.Id = strings.Join(ids, "")
		switch {
		case *isStatus && *isWatch:
			return o.watchPortStatuses(&filter)
		case *isStatus:
			return o.listPortStatuses(&filter)
		case *isWatch:
			return o.watchResources(&filter, fromVersion)
		case len(ids) == 0:
			return o.listResources(kinds, &filter, *limit)
		}
		return o.getResources(kinds[0], ids)
	})
}

func parseLabelFlags(texts []string) (map[string]string, error) {
	labels := map[string]string{}
	for _, text := range texts {
		key, value, hasValue := strings.Cut(text, "=")
		if _, isRepeated := labels[key]; key == "" || !hasValue || isRepeated {
			return nil, newExitError(exitInvalid, "--label is %q, expected KEY=VALUE with a KEY that no other --label has", text)
		}
		labels[key] = value
	}
	return labels, nil
}

// parseKind also accepts plurals, hyphens and any letter case.
func parseKind(text string) (string, error) {
	kind := strings.TrimSuffix(strings.ReplaceAll(strings.ToLower(text), "-", "_"), "s")
	if feature := presence.GetUnsupportedFeature(text); feature != "" {
		return "", newExitError(exitInvalid, "kind %q: Holdfast does not support %s", text, feature)
	}
	if !slices.Contains(intentfile.Kinds, kind) {
		return "", newExitError(exitInvalid, "unknown kind %q: expected one of %s", text, strings.Join(intentfile.Kinds, ", "))
	}
	return kind, nil
}

func completeKind(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return intentfile.Kinds, cobra.ShellCompDirectiveNoFileComp
}

func (o *operator) getResources(kind string, ids []string) error {
	var resources []*holdfastv1.Resource
	var statuses []*holdfastv1.PortStatus
	for _, id := range ids {
		response, err := callAPI(o, o.client.Intent().Get, &holdfastv1.GetRequest{Kind: kind, Id: id, IncludeStatus: o.format == formatTable})
		if err != nil {
			return err
		}
		resources, statuses = append(resources, response.GetResource()), append(statuses, response.GetPortStatus())
	}
	if err := o.checkKnownFields(resources...); err != nil {
		return err
	}
	if len(ids) == 1 && o.format == formatJSON {
		return printJSON(o.output, resources[0])
	}
	printer := resourcePrinter{output: o.output, format: o.format}
	if err := printer.printPage(resources, statuses); err != nil {
		return err
	}
	printer.finish()
	return nil
}

// checkKnownFields fails if the output would omit a resource, or a field that apply would then erase. nil is ignored.
func (o *operator) checkKnownFields(resources ...*holdfastv1.Resource) error {
	for _, resource := range resources {
		switch {
		case resource == nil:
		case resource.Kind == nil:
			return errors.New("the cluster has a kind of resource that this release does not know: upgrade holdfast, or name a KIND")
		case o.format != formatTable && presence.HasUnknownField(resource.ProtoReflect()):
			return fmt.Errorf("%s has a field that this release does not know and would omit: upgrade holdfast", intentfile.GetResourceName(resource))
		}
	}
	return nil
}
