# Who owns a routed prefix

**Problem.** A gateway passes IPv6, and IPv4 with `snat_disabled`, untranslated, and a tenant chooses its own CIDRs. It could not attract traffic, because Holdfast advertises no route and a gateway answers only for its own address. But it could send from any address: by creating a network with another tenant's or the provider's prefix, or simply from a port with the pair `::/0`. A port in the provider network then took that source for a member of its `remote_group`.

| Option | Outcome |
|---|---|
| The provider network lists each tenant's prefixes | Not built. It would stop the use of Internet prefixes too, but a gateway would not work without a further field, and one resource would grow with all tenants. |
| Each candidate drops the prefixes of all other routers | Not built. Every gateway's hypervisor would get each change of every routed network. |
| **The intent refuses an overlap, and the gateway passes only its router's CIDRs** | Chosen. It takes one index, two flows for each family on a candidate, and one lookup of the source. |

Static routes neither claim a prefix nor admit a source: two tenants may both route the same remote prefix to their own VPN, and a default route would admit everything.

`trusted_tenants` already means "may use any address here", so a tenant's name there lifts both checks. At first `*` did too. That left the Neutron driver, whose networks all have `*`, without either check: [its entry](neutron-routed-prefixes.md) has the options.

**Cost.** The first tenant to route a prefix keeps it, as with an IP of a shared network, so a tenant can occupy prefixes that were meant for others. The error names its router.

**Tests.** `TestRoutedCIDRHasOneTenant`, `TestIPv6Gateway` on both datapaths, and the model of package `intent`.
