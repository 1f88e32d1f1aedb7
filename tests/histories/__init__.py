"""Records random concurrent transactions, and checks them for the anomalies that their isolation level forbids."""
