# Prometheus alert rules. They expect the scrape job "signonce" and an "organization" label on each target.
# Each "runbook" annotation names a section of docs/runbook.md.
groups:
  - name: signonce
    rules:
      - alert: NodeNotReady
        expr: up{job="signonce"} == 0 or signonce_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or still catching up.", runbook: "A node is down"}
      # A dead node exports nothing, so these two rules use only the result of the scrape.
      - alert: OrganizationDown
        expr: max by (organization) (up{job="signonce"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Every node of {{ $labels.organization }} is down.", runbook: "A node is down"}
      - alert: LedgerNodeDown
        expr: up{job="signonce", organization="ledger"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No batch is sealed while {{ $labels.instance }} is down.", runbook: "The ledger is stalled"}
      - alert: CertificateExpiring
        expr: signonce_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days.", runbook: "A certificate expires"}
      - alert: CertificateExpiryImminent
        expr: signonce_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: critical}
        annotations: {summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 7 days.", runbook: "A certificate expires"}
      - alert: ShardNotSigning
        expr: signonce_shards{state="recovering"} > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A shard of {{ $labels.organization }} cannot be repaired.", runbook: "A shard stays in recovering"}
      - alert: ShardClosed
        expr: signonce_shards{state="closed"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The records of a shard of {{ $labels.organization }} are unreachable.", runbook: "A shard is closed"}
      - alert: ShardMapWithoutLeader
        expr: max by (organization) (signonce_shard_map_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.organization }} cannot fail over.", runbook: "The shard map has no leader"}
      - alert: SlowFsync
        expr: histogram_quantile(0.99, rate(signonce_log_fsync_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "1% of the fsyncs of {{ $labels.instance }} exceed 100 ms.", runbook: "A disk is slow or full"}
      - alert: DiskFilling
        expr: signonce_disk_free_bytes < 2e9 or predict_linear(signonce_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is full within 6 hours.", runbook: "A disk is slow or full"}
      - alert: MirrorIndexMissing
        expr: signonce_ledger_mirror_index_current == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no index of settled coins, so evidence needs its primary.", runbook: "Memory runs out"}
      - alert: HeapExhausted
        expr: min_over_time(signonce_heap_used_bytes[10m]) / signonce_heap_limit_bytes > 0.85
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps 85% of its heap in use.", runbook: "Memory runs out"}
      - alert: LockTableFull
        expr: signonce_guarantor_table_bytes / signonce_guarantor_max_table_bytes > 0.75
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} may lack the memory for the locks of a failed node.", runbook: "Memory runs out"}
      - alert: SlowPayments
        expr: histogram_quantile(0.99, rate(signonce_gateway_accept_latency_seconds_bucket[5m])) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "1% of the payments at {{ $labels.instance }} exceed 200 ms.", runbook: "Taps are slow"}
      - alert: TerminalsThrottled
        expr: avg_over_time(signonce_gateway_admit_percent[1m]) < 95
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} advises terminals to refuse taps.", runbook: "The network is overloaded"}
      - alert: OutboxWithoutPeer
        expr: signonce_gateway_outbox_reachable_peers == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot accept payments.", runbook: "A gateway is lost"}
      - alert: SettlementBacklog
        expr: signonce_gateway_backlog_age_seconds > 600
        labels: {severity: critical}
        annotations: {summary: "Accepted payments have waited 10 minutes for the ledger.", runbook: "The ledger is stalled"}
      - alert: LedgerStalled
        expr: changes(signonce_ledger_sealed_height[3m]) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has sealed no batch for 5 minutes.", runbook: "The ledger is stalled"}
      - alert: LedgerMirrorUnreachable
        expr: signonce_ledger_mirror_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot issue receipts.", runbook: "The ledger is stalled"}
      - alert: LedgerArchiveFailing
        expr: signonce_ledger_archive_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The archive of {{ $labels.instance }} is absent or full.", runbook: "The ledger's archive fails"}
      - alert: StorageDamaged
        expr: signonce_storage_damaged_files > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot repair a damaged file.", runbook: "Stored data is damaged"}
      - alert: StorageDamageFound
        expr: signonce_storage_damage_total > 0 unless signonce_storage_damage_total == signonce_storage_damage_total offset 1d
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found a damaged file in the last day.", runbook: "Stored data is damaged"}
      - alert: OperatorConvicted
        expr: max by (organization) (signonce_operator_convicted) == 1
        labels: {severity: critical}
        annotations: {summary: "The votes of {{ $labels.organization }} no longer count.", runbook: "An operator has equivocated"}
      - alert: ClaimsAgainstBond
        expr: max by (organization) (signonce_operator_pending_claim_amount) > 0
        labels: {severity: critical}
        annotations: {summary: "The bond of {{ $labels.organization }} faces claims of {{ $value }}.", runbook: "A payment became a claim"}
      - alert: BondBelowMinimum
        expr: max by (organization) (signonce_operator_required_bond_amount - signonce_operator_bond_amount) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The bond of {{ $labels.organization }} lacks {{ $value }}.", runbook: "A committee takes no new locks"}
      - alert: ConvictedCommitteeMember
        expr: signonce_ledger_convicted_members > 0 and signonce_ready == 1
        labels: {severity: critical}
        annotations: {summary: "A committee with a convicted member is not retired.", runbook: "An operator has equivocated"}
      # It compares with the last sample before the past hour, or with 0, so that a gap in the scrapes hides nothing.
      - alert: EquivocationEvidence
        expr: signonce_watchtower_evidence > 0 unless signonce_watchtower_evidence == last_over_time(signonce_watchtower_evidence[1d] offset 1h)
        labels: {severity: critical}
        annotations: {summary: "An operator has voted for conflicting spends.", runbook: "An operator has equivocated"}
      - alert: AcceptedPaymentBecameClaim
        expr: increase(signonce_gateway_settlements_total{outcome="claimed"}[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "The locks did not pay in full a payment of {{ $labels.instance }}.", runbook: "A payment became a claim"}
      # A ledger that replays its log reports past values, so these rules use only the samples of a ready one.
      - alert: PaymentBecameClaim
        expr: signonce_ledger_claims > min_over_time((signonce_ledger_claims and signonce_ready == 1)[1h:15s])
        labels: {severity: critical}
        annotations: {summary: "A certified payment spent coins that were already settled.", runbook: "A payment became a claim"}
      - alert: ClaimsUnpaid
        expr: signonce_ledger_outstanding_claim_amount > 0 and signonce_ready == 1
        labels: {severity: warning}
        annotations: {summary: "Claims of {{ $value }} are not paid.", runbook: "A payment became a claim"}
      - alert: RefundsOwed
        expr: signonce_ledger_refund_debt > 0 and signonce_ready == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Merchants owe {{ $value }} for late reversals.", runbook: "A merchant owes refunds"}
      - alert: CommitteeUnderbonded
        expr: signonce_ledger_underbonded_committees > 0 and signonce_ready == 1
        labels: {severity: warning}
        annotations: {summary: "A member's bond is below the minimum.", runbook: "A committee takes no new locks"}
      - alert: NoActiveCommittee
        expr: signonce_ledger_open_committees == 0 and signonce_ready == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No wallet can create or renew a lock.", runbook: "A committee takes no new locks"}
      - alert: SettledSpendsNotFollowed
        expr: signonce_guarantor_feed_lag_seconds > 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not learn which coins have settled.", runbook: "A guarantor does not follow the ledger"}
