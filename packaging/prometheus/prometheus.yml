# Sample Prometheus configuration. The certificate comes from
#   epochlog cert issue --role monitor prometheus
rule_files:
  - alerts.yml

scrape_configs:
  # One job for each cluster. The alert rules expect its name to start with "epochlog".
  - job_name: epochlog
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/epochlog/authority.pem
      cert_file: /etc/prometheus/epochlog/certificate.pem
      key_file: /etc/prometheus/epochlog/key.pem
    static_configs:
      # Every data node and witness.
      - targets:
          - main-1.example.org:7400
          - main-2.example.org:7400
          - main-3.example.org:7400
          - witness-1.example.org:7400
          - witness-2.example.org:7400
          - witness-3.example.org:7400
