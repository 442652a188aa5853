"""What operators read from a gateway: cluster status, metrics and the dashboard."""
