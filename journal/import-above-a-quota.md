# An import deleted ports that a quota did not let it create again

An independent tester (a model) found it. A tenant above its quota replaced ten ports by `import`, and was left with four.

A quota refuses only growth, and `import` commits deletes before puts. A file with both, of at most 20,000 operations, now goes as one transaction first if its puts could take some tenant above a quota. A larger file is still staged, so raise the quota before such an import.

Test: `TestImportReplacesThePortsOfATenantAboveItsQuota`.
