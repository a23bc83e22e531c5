# For the job "wickerline-gateway", which scrapes each instance's /metrics with a token of the right "read".
groups:
  - name: wickerline-gateway
    rules:
      - alert: WickerlineLowBalance
        expr: >-
          min by (account, currency) (wickerline_gateway_available_balance)
          < on (account) group_left max by (account) (wickerline_gateway_low_balance)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.account }} has {{ $value }} {{ $labels.currency }} available. Fund it, or its payments will fail."
      - alert: WickerlineBalanceUnknown
        expr: max by (account) (wickerline_gateway_low_balance) unless on (account) wickerline_gateway_available_balance
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No gateway can read the balance of {{ $labels.account }}. Read a gateway's log."
      - alert: WickerlineGatewayDown
        expr: up{job="wickerline-gateway"} == 0 or wickerline_gateway_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The gateway does not answer, or has not reached the latest block. Read its log."
      - alert: WickerlineGatewayOverloaded
        expr: sum by (instance) (rate(wickerline_gateway_responses_total{code="503", operation!="GET /readyz"}[1m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The gateway refuses requests with 503. If it is ready, add an instance."
