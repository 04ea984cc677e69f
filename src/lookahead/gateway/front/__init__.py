"""What clients and runners may ask of a gateway, and who may ask it. The `desk` answers for any run."""
