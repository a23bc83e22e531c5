rule_files:
  - ../../../deploy/gateway-alerts.yml
evaluation_interval: 10s
tests:
  - name: a balance below its threshold alerts once for all instances, and so does one that is not read
    interval: 10s
    input_series:
      - {series: 'wickerline_gateway_low_balance{instance="a", account="f/EUR"}', values: 100x30}
      - {series: 'wickerline_gateway_low_balance{instance="b", account="f/EUR"}', values: 100x30}
      - {series: 'wickerline_gateway_low_balance{instance="a", account="f/USD"}', values: 100x30}
      - {series: 'wickerline_gateway_low_balance{instance="a", account="f/misspelled"}', values: 100x30}
      - {series: 'wickerline_gateway_available_balance{instance="a", account="f/EUR", currency="EUR"}', values: 100x12 99x18}
      - {series: 'wickerline_gateway_available_balance{instance="b", account="f/EUR", currency="EUR"}', values: 100x12 99x18}
      - {series: 'wickerline_gateway_available_balance{instance="a", account="f/USD", currency="USD"}', values: 100x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="WickerlineLowBalance"}', eval_time: 2m, exp_samples: []}
      - expr: count by (alertname, account) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="WickerlineLowBalance", account="f/EUR"}', value: 1}
          - {labels: '{alertname="WickerlineBalanceUnknown", account="f/misspelled"}', value: 1}
