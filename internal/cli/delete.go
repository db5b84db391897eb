package cli

import (
	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intentfile"
)

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "delete (KIND ID... | -f FILE)",
		Short:             "Delete resources in one atomic transaction",
		Long:              "Delete resources in one atomic transaction. With KIND ID, an unknown ID\ndeletes nothing and gives exit code 3. With -f, missing resources are ignored,\nand one that has changed since get wrote the file is a conflict.",
		Example:           "  holdfast delete port web-1 web-2 --wait\n  holdfast delete -f intent.yaml",
		ValidArgsFunction: completeKind,
	}
	paths := addFileFlag(command.Flags())
	var options transactionOptions
	options.addFlags(command.Flags())
	ignoreNotFound := command.Flags().Bool("ignore-not-found", false, "succeed if an ID does not exist")
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) (err error) {
		var content intentfile.Content
		switch {
		case len(*paths) > 0 && len(arguments) == 0:
			content, err = o.readIntentFiles(*paths)
			if err != nil {
				return err
			}
			if !options.isForced {
				content.RequireFileVersions()
			}
			for _, item := range content.Items {
				isPut := item.Operation.GetPut() != nil
				item.Operation.Action = newDeleteOperation(intentfile.GetTargetName(item.Operation)).Action
				// In a put, 0 is the precondition of the creation.
				if isPut && item.Operation.GetExpectedVersion() == 0 {
					item.Operation.ExpectedVersion = nil
				}
			}
			for _, request := range content.Requests {
				request.RequestId, request.IssuedAt = "", nil // They identify the transaction that created the resources.
			}
		case len(*paths) == 0 && len(arguments) >= 2:
			kind, err := parseKind(arguments[0])
			if err != nil {
				return err
			}
			for _, id := range arguments[1:] {
				content.Items = append(content.Items, intentfile.Item{Operation: newDeleteOperation(intentfile.Name{Kind: kind, ID: id})})
			}
			options.requiresExistence = !*ignoreNotFound
		default:
			return newExitError(exitInvalid, "expected either KIND ID... or -f FILE")
		}
		return o.runTransaction(content, options)
	})
}

func newDeleteOperation(name intentfile.Name) *holdfastv1.Operation {
	return &holdfastv1.Operation{Action: &holdfastv1.Operation_Delete{Delete: &holdfastv1.ResourceReference{Kind: name.Kind, Id: name.ID}}}
}
