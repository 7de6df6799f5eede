"""Black-box check of the promises: recorder, fault injector and checker. See README.md."""
