# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a first claim alerts, even across a gap in the scrapes, until it is paid
    interval: 1m
    input_series:
      - {series: signonce_ready, values: "1x4 _x10 1x120"}
      - {series: 'signonce_gateway_settlements_total{outcome="claimed"}', values: "0x4 _x10 1x120"}
      - {series: signonce_ledger_claims, values: "0x4 _x10 1x120"}
      - {series: signonce_ledger_outstanding_claim_amount, values: "0x4 _x10 280x30 0x90"}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 4m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="AcceptedPaymentBecameClaim"}', value: 1}
          - {labels: '{alertname="PaymentBecameClaim"}', value: 1}
          - {labels: '{alertname="ClaimsUnpaid"}', value: 1}
      - expr: count(ALERTS)
        eval_time: 2h
        exp_samples: []
  - name: a ledger that replays an old claim does not alert
    interval: 1m
    input_series:
      - {series: signonce_ready, values: "1x4 0 0 1x10"}
      - {series: signonce_ledger_claims, values: "1x4 0 1 1x10"}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 10m
        exp_samples: []
  - name: a claim payout that closes the last committee alerts
    interval: 1m
    input_series:
      - {series: signonce_ready, values: "1x15"}
      - {series: signonce_ledger_open_committees, values: "1x4 0x10"}
      - {series: signonce_ledger_underbonded_committees, values: "0x4 1x10"}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 4m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CommitteeUnderbonded"}', value: 1}
          - {labels: '{alertname="NoActiveCommittee"}', value: 1}
  - name: a failing archive and lasting damage alert
    interval: 1m
    input_series:
      - {series: signonce_ready, values: "1x15"}
      - {series: signonce_ledger_archive_failing, values: "0x4 1x10"}
      - {series: signonce_storage_damaged_files, values: "0x4 1x10"}
      - {series: signonce_storage_damage_total, values: "0x4 1x10"}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 4m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="LedgerArchiveFailing"}', value: 1}
          - {labels: '{alertname="StorageDamaged"}', value: 1}
          - {labels: '{alertname="StorageDamageFound"}', value: 1}
  - name: a ledger alerts when it stalls, and not at the first scrape
    interval: 1m
    input_series:
      - {series: signonce_ledger_sealed_height, values: "1+2x10 21x10"}
    promql_expr_test:
      - expr: count(count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 12m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="LedgerStalled"}', value: 1}
  - name: a dead ledger primary and a dead operator stay critical
    interval: 1m
    input_series:
      - {series: 'up{job="signonce", organization="ledger", instance="primary"}', values: "1 0x180"}
      - {series: 'up{job="signonce", organization="ledger", instance="mirror"}', values: "1x181"}
      - {series: 'up{job="signonce", organization="dead", instance="dead-0"}', values: "1 0x180"}
      - {series: 'up{job="signonce", organization="degraded", instance="degraded-0"}', values: "1 0x180"}
      - {series: 'up{job="signonce", organization="degraded", instance="degraded-1"}', values: "1x181"}
    promql_expr_test:
      - expr: sum by (alertname, organization) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="LedgerNodeDown", organization="ledger"}', value: 1}
          - {labels: '{alertname="OrganizationDown", organization="dead"}', value: 1}
  - name: evidence alerts for an hour after a gap in the scrapes, and a conviction until the committee is retired
    interval: 1m
    input_series:
      - {series: signonce_ready, values: "1x300"}
      - {series: signonce_watchtower_evidence, values: "0x4 _x120 1x175"}
      - {series: signonce_ledger_convicted_members, values: "0x4 _x120 1x120 0x54"}
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 126m
        exp_samples:
          - {labels: '{alertname="EquivocationEvidence"}', value: 1}
          - {labels: '{alertname="ConvictedCommitteeMember"}', value: 1}
      - expr: count(ALERTS)
        eval_time: 5h
        exp_samples: []
  - name: an operator learns of its certificates, conviction, claims and bond from its own nodes
    interval: 1m
    input_series:
      - {series: 'signonce_certificate_expiry_timestamp_seconds{certificate="node"}', values: "9000000x4 2000000x10"}
      - {series: 'signonce_certificate_expiry_timestamp_seconds{certificate="ca"}', values: "9000000x4 500000x10"}
      - {series: signonce_operator_convicted, values: "0x4 1x10"}
      - {series: signonce_operator_pending_claim_amount, values: "0x4 280x10"}
      - {series: signonce_operator_bond_amount, values: "1000x4 720x10"}
      - {series: signonce_operator_required_bond_amount, values: "1000x15"}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 4m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CertificateExpiring"}', value: 2}
          - {labels: '{alertname="CertificateExpiryImminent"}', value: 1}
          - {labels: '{alertname="OperatorConvicted"}', value: 1}
          - {labels: '{alertname="ClaimsAgainstBond"}', value: 1}
          - {labels: '{alertname="BondBelowMinimum"}', value: 1}
