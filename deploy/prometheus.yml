# Scrapes plas gateways. Copy it and alerts.yml to /etc/prometheus, or add it to your configuration.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: plas
    scrape_interval: 15s
    authorization: {credentials_file: /etc/prometheus/plas-operator-key}
    # The two lines below are for gateways with `[tls]`; see docs/production.md.
    #tls scheme: https
    #tls tls_config: {ca_file: /etc/prometheus/plas-ca.pem}
    # Each listed gateway reports every cell. For a fleet of many cells, remove
    # `params` and list a gateway of each cell, which then reports only its own.
    params: {cell: [all]}
    static_configs: [{targets: ["127.0.0.1:8000"]}]
