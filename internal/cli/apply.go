package cli

import (
	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func newApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply -f FILE",
		Short: "Apply intent files as one atomic transaction",
		Long: `Apply intent files as one atomic transaction. Resources may be in any order.
A document is a resource, a put or delete operation, an API request, or a list
of those. For more operations than one transaction admits, use import.

A resource with a version, as get prints it, is replaced only if it still has
that version.`,
		Example: "  holdfast apply -f intent.yaml --wait\n  holdfast apply -f tenants/ --dry-run",
		Args:    cobra.NoArgs,
	}
	paths := addFileFlag(command.Flags())
	var options transactionOptions
	options.addFlags(command.Flags())
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, _ []string) error {
		content, err := o.readIntentFiles(*paths)
		if err != nil {
			return err
		}
		// The API lets the last operation win, which would make the order of files matter.
		if err := findDuplicate(content.Items, haveDifferentResults); err != nil {
			return exitError{exitInvalid, err}
		}
		if !options.isForced {
			content.RequireFileVersions()
		}
		return o.runTransaction(content, options)
	})
}

// haveDifferentResults takes two operations on one resource.
func haveDifferentResults(earlier, later *holdfastv1.Operation) bool {
	return !earlier.GetPut().EqualVT(later.GetPut())
}
