# Example Prometheus alert rules. They expect one scrape job per cluster, named
# "holdfast", whose targets are the metrics addresses of all its controllers.
groups:
  - name: holdfast
    rules:
      - alert: HoldfastNoQuorum
        expr: (sum(holdfast_ready{job="holdfast"}) or vector(0)) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No controller is current with a majority. Writes are refused; switches keep their tables.

      - alert: HoldfastControllerDown
        expr: up{job="holdfast"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Check `holdfast status` before stopping another controller."

      - alert: HoldfastControllerNotReady
        expr: holdfast_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lags, is cut off or is recovering its disk."

      - alert: HoldfastStateDiffers
        expr: holdfast_state_differs == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not serve, because its state differs from another controller's or from its own before a restart. `holdfast status` says what it waits for."

      - alert: HoldfastStateHasDiffered
        expr: holdfast_differing_state_files > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had a state that differed. Report the bug, and move away the file that `holdfast status` names."

      - alert: HoldfastControllerSuspected
        expr: max by (controller, cause) (holdfast_suspected) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Leadership and agents avoid {{ $labels.controller }}: {{ $labels.cause }}. `holdfast status` explains the cause."

      - alert: HoldfastFrequentElections
        expr: max(increase(holdfast_leader_changes_total[15m])) > 6
        labels: {severity: warning}
        annotations:
          summary: Leadership changed more often than a rolling restart explains. Look for stalls of the network, the disks or the CPUs.

      - alert: HoldfastSlowWrites
        expr: histogram_quantile(0.99, sum by (le) (rate(holdfast_apply_duration_seconds_bucket[5m]))) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 commit latency is above 25 ms.

      - alert: HoldfastOverloaded
        expr: sum(rate(holdfast_api_calls_total{outcome="overloaded"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Calls are being refused because the load is above capacity.

      - alert: HoldfastAgentsUnconnected
        # One round of scrapes can count an agent that moves twice.
        expr: max_over_time((max(holdfast_expected_agents) - sum(holdfast_expected_agent_sessions))[30s:5s]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hypervisors have no master and receive no changes."

      - alert: HoldfastSwitchesStale
        # One round of scrapes can miss an agent that keeps changing masters.
        expr: max_over_time(sum(holdfast_stale_agents)[30s:5s]) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} switches may lack changes that are older than 5 s."

      - alert: HoldfastSwitchesDegraded
        expr: sum(holdfast_degraded_agents) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} switches have a problem that their agent cannot repair. `holdfast status --agents` names it."

      - alert: HoldfastPortsAtConnectionLimit
        expr: sum(holdfast_connection_limited_ports) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ports drop new connections. `holdfast status --agents` names them."

      - alert: HoldfastAgentsHeld
        expr: sum(holdfast_held_agents) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} agents hold their tables and apply no changes until `holdfast adopt`."

      - alert: HoldfastAgentsOutdated
        expr: max(holdfast_outdated_agents) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Agents lack the active feature version and apply no changes until they are upgraded.

      - alert: HoldfastDuplicateAgents
        expr: sum(max_over_time(holdfast_duplicate_agents[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Two agents use one hypervisor identity. `holdfast status` names it.

      - alert: HoldfastCertificateExpiring
        expr: max(holdfast_expiring_certificates) > 0
        labels: {severity: warning}
        annotations:
          summary: Certificates of controllers, agents or API clients expire within 30 days. `holdfast status` names them.

      - alert: HoldfastSnapshotFallbacks
        expr: increase(holdfast_snapshot_fallbacks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sent whole partitions instead of patches, which slows a failover. Its log has the reason."

      - alert: HoldfastLogRecordsDropped
        expr: increase(holdfast_log_records_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} dropped log or audit records because their sink was slow or full."
