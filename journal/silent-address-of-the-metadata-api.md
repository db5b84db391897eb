# One silent address stopped all metadata

**Found** by an independent tester (a model).

**Symptom.** If the first address of the name in `--metadata-url` dropped packets, each request got status 503 after 30 s, although the second address answered.

**Cause.** The proxy's transport had Go's default dialer, which without a timeout tries the next address only when the kernel gives up.

**Fix.** It dials with `dial.Connect`, like the agent's other connections, which tries the next address after 25 ms. It does not use `dial.NewHTTPDialer`, whose repair of losses needs TLS.

**Test.** `TestRequestPassesBesideASilentAddressOfTheUpstream`.

**Cost.** While the name servers are slow or down, the proxy uses their previous answer. With an `http` URL nothing checks that such an address still belongs to the API.
