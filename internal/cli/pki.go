package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/pki"
)

func newPKICommand() *cobra.Command {
	return newParentCommand("pki", "Create a CA, issue certificates and revoke identities",
		newPKIInitCommand(), newPKIIssueCommand(),
		defineRevokeCommand(&cobra.Command{
			Use:   "revoke ROLE/NAME",
			Short: "Deny an identity on every controller, existing connections included",
		}, false, "revoked %s"),
		defineRevokeCommand(&cobra.Command{
			Use:   "unrevoke ROLE/NAME",
			Short: "Admit a revoked identity again, with any of its unexpired certificates",
		}, true, "%s is no longer revoked"))
}

func addCADirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("directory", "pki", "`directory` of "+pki.CAFileName+" and "+pki.CAKeyFileName)
}

func newPKIInitCommand() *cobra.Command {
	command := &cobra.Command{Use: "init", Short: "Create a certificate authority", Args: cobra.NoArgs}
	directory, format := addCADirectoryFlag(command), addFormatFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		caFile, caKeyFile := filepath.Join(*directory, pki.CAFileName), filepath.Join(*directory, pki.CAKeyFileName)
		for _, path := range []string{caFile, caKeyFile} {
			if _, err := os.Lstat(path); err == nil {
				return newExitError(exitInvalid, "%s exists; pki init never replaces a CA", path)
			} else if !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		authority, err := pki.NewAuthority()
		if err != nil {
			return err
		}
		if err := authority.Save(*directory); err != nil {
			return err
		}
		if format.value == formatJSON {
			return printJSON(command.OutOrStdout(), map[string]string{"ca_file": caFile, "ca_key_file": caKeyFile})
		}
		printLine(command.OutOrStdout(), "created %s and %s", caFile, caKeyFile)
		return nil
	}
	return command
}

type issuedCertificate struct {
	Identity        string `json:"identity"`
	CAFile          string `json:"ca_file"`
	CertificateFile string `json:"certificate_file"`
	KeyFile         string `json:"key_file"`
	NotAfter        string `json:"not_after"`
}

func newPKIIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue ROLE/NAME...",
		Short: "Issue or renew certificates",
		Long: `Write ROLE-NAME.crt and ROLE-NAME.key for each identity, replacing earlier ones.
ROLE is admin, operator, reader, controller or agent. A controller's NAME is its
member name, and an agent's NAME is its hypervisor ID.`,
		Example: "  holdfast pki issue admin/alice agent/hv-0 agent/hv-1\n  holdfast pki issue controller/controller-0 --hosts controller-0.example.net",
		Args:    cobra.MinimumNArgs(1),
	}
	directory, format := addCADirectoryFlag(command), addFormatFlag(command)
	outputDirectory := command.Flags().String("output-directory", "", "`directory` for the new files and a copy of "+pki.CAFileName+" (default: --directory)")
	hosts := command.Flags().StringSlice("hosts", nil, "DNS `names` and IP addresses by which curl and gRPC clients reach a controller")
	validity := command.Flags().Duration("validity", pki.DefaultValidity, "validity period")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		identities := make([]pki.Identity, len(arguments))
		for index, text := range arguments {
			identities[index], err = pki.ParseIdentity(text)
			if err != nil {
				return exitError{exitInvalid, err}
			}
		}
		authority, err := pki.LoadAuthority(filepath.Join(*directory, pki.CAFileName), filepath.Join(*directory, pki.CAKeyFileName))
		if err != nil {
			return newExitError(exitInvalid, "%w (`holdfast pki init` creates a CA)", err)
		}
		if *outputDirectory == "" {
			outputDirectory = directory
		}
		var issued []issuedCertificate
		for _, id := range identities {
			credentials, err := authority.IssueWithValidity(id, *validity, *hosts...)
			if err != nil {
				return exitError{exitInvalid, err}
			}
			files, err := credentials.Save(*outputDirectory)
			if err != nil {
				return err
			}
			issued = append(issued, issuedCertificate{id.String(), files.CAFile, files.CertificateFile, files.KeyFile, credentials.GetExpiry().NotAfter.Format(time.RFC3339)})
		}
		return printIssuedCertificates(command.OutOrStdout(), format.value, issued)
	}
	return command
}

func printIssuedCertificates(output io.Writer, format string, issued []issuedCertificate) error {
	if format == formatJSON {
		return printJSON(output, issued)
	}
	certificates := newTable(output, "IDENTITY", "CERTIFICATE", "KEY", "EXPIRES")
	for _, certificate := range issued {
		certificates.addRow(certificate.Identity, certificate.CertificateFile, certificate.KeyFile, certificate.NotAfter)
	}
	return certificates.Flush()
}

func defineRevokeCommand(command *cobra.Command, undo bool, summaryFormat string) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return defineOperatorCommand(command, operatorOptions{}, func(o *operator, arguments []string) error {
		id, err := pki.ParseIdentity(arguments[0])
		if err != nil {
			return exitError{exitInvalid, err}
		}
		response, err := callAPI(o, o.client.Cluster().Revoke, &holdfastv1.RevokeRequest{Role: string(id.Role), Name: id.Name, Undo: undo})
		if err != nil {
			return err
		}
		switch {
		case undo && !response.GetWasRevoked():
			return newExitError(exitNotFound, "identity %s was not revoked; `holdfast status` lists those that are", id)
		case undo:
			return o.printSummary(response, summaryFormat, id)
		case response.GetSeen():
			return o.printSummary(response, summaryFormat+", which this cluster has seen", id)
		}
		// A certificate that has leaked before its first use must be revocable, so this is no error.
		if err := o.printSummary(response, summaryFormat+", which this cluster has never seen", id); err != nil {
			return err
		}
		o.printNotice("warning: no controller has a record of %s; if the name is misspelled, the intended identity is still admitted", id)
		if unreachable := response.GetUnreachableControllers(); len(unreachable) > 0 {
			o.printNotice("warning: these controllers could not be asked: %s", summarizeNames(unreachable, len(unreachable)))
		}
		return nil
	})
}
