# Run with `promtool test rules deploy/alerts_test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a node that is left on an old release fires an alert, even if its state changes
    interval: 1m
    input_series:
      - {series: 'up{job="mete-status"}', values: 1x180}
      - {series: 'mete_fleet_nodes{standing="current"}', values: 2x180}
      - {series: 'mete_fleet_nodes{standing="behind"}', values: 1x89 0x90}
      - {series: 'mete_fleet_nodes{standing="down"}', values: 0x89 1x90}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3h
        exp_samples: [{labels: 'ALERTS{alertname="MeteNodeBehind",alertstate="firing"}', value: 1}]
  - name: a sync of an hour fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="mete-status"}', values: 1x180}
      - {series: 'mete_fleet_nodes{standing="behind"}', values: 3x59 0x120}
      - {series: 'mete_fleet_nodes{standing="current"}', values: 0x59 3x120}
      - {series: mete_fleet_agreed, values: 1x180}
      - {series: mete_fleet_doubtful, values: 0x180}
      - {series: mete_fleet_most_read_ratio, values: 0.48x180}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 59m, exp_samples: []}
      - {expr: ALERTS, eval_time: 3h, exp_samples: []}
  - name: each other fault fires its alert
    interval: 1m
    input_series:
      - {series: 'up{job="mete-status"}', values: 0x180}
      - {series: 'mete_fleet_peers{region="eu",state="differs"}', values: 0x150 1x30}
      - {series: mete_fleet_doubtful, values: 1x180}
      - {series: mete_fleet_most_read_ratio, values: 2.4x180}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="MeteNodeFaulty"}', value: 1}
          - {labels: '{alertname="MeteFleetDisagrees"}', value: 1}
          - {labels: '{alertname="MeteBillHigh"}', value: 1}
          - {labels: '{alertname="MeteStatusDown"}', value: 1}
