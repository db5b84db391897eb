package cli

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

func TestTransactionInPartsIsPrintedLikeAWholeOneAfterItsLastPart(t *testing.T) {
	newTransaction := func(version uint64, isIncomplete bool, ids ...string) *holdfastv1.WatchedTransaction {
		transaction := &holdfastv1.WatchedTransaction{Version: version, IsIncomplete: isIncomplete, IsCoalesced: version == 2}
		for _, id := range ids {
			transaction.Changes = append(transaction.Changes, &holdfastv1.ResourceChange{Kind: "port", Id: id, Action: "delete"})
		}
		return transaction
	}
	var parts spool
	printResponse := func(transactions ...*holdfastv1.WatchedTransaction) string {
		var printed bytes.Buffer
		o := &operator{format: formatJSON, output: bufio.NewWriter(&printed)}
		require.NoError(t, o.printTransactions(&parts, transactions))
		return printed.String()
	}
	first, rest := printResponse(newTransaction(1, false, "a")), printResponse(newTransaction(2, false, "b", "c", "d"), newTransaction(3, false, "e"))

	require.Empty(t, printResponse(newTransaction(1, true, "discarded")))
	parts.reset()
	require.Equal(t, first, printResponse(newTransaction(1, false, "a"), newTransaction(2, true, "b")))
	require.Empty(t, printResponse(newTransaction(2, true, "c", "d")))
	require.Equal(t, rest, printResponse(newTransaction(2, false), newTransaction(3, false, "e")))
}
