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
