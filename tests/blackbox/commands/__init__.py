"""Records every client command, direct and through two gateways, and checks it against a serial model."""
