"""What gateways serve to people and monitors: the web page, metrics, health and traces."""
